# Behind a stale cache, finished gets left a late member

**Showed.** Three members had [got past a cache](stale-etag-defeats-cache-bypass.md) and finished. A fourth started, and then either waited for ever at 25% or exited with 1.

**Found by.** A model tester, at 7498287f.

**Cause.** The late member took the others for readers of another mirror, and joined them in the united job with its cache's old bytes. It failed that job alone, which released them.

**Fix.** An unfinished `get` that has met another job looks past its cache once, before it unites or when it is deserted. If the versions there differ, it goes on with those. A late member whose old files have other sizes thus no longer waits for the cache either.

**Cost.** One more look, of at most a minute, before such a node unites. A cache in front of a mirror then fetches each file once more, for all its nodes together.

**Left** (`late-get-asks-once`). To wait for an answer would stall a node whose mirror is down, although its peers could serve it. So if that look fails, or its query [has been spoilt](early-list-poisons-cache-bypass.md), the node unites or waits as before.

**Test.** `TestALateMemberGetsPastTheCacheThatItsFleetHas`.
