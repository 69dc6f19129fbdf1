# One get in mid-upload put the old files under the query that bypasses the cache

**Showed.** A `get` ran after the new checksums had been uploaded, but before the files. Every later `get` blamed the checksum, until the cache expired.

**Found by.** A model tester, at 7498287f.

**Cause.** [The query](stale-etag-defeats-cache-bypass.md) was made of the cache's listing and the checksums, and neither changes when the files arrive.

**Fix.** The query also has the number of queries that have not helped at this output. Nodes that fail together still share it. A job from past the cache that fails uses up its query too.

**Cost.** If a checksum is simply wrong, each rerun makes the cache fetch every file once more, for the whole fleet.

**Left** (`early-get-spoils-first-query`). An output that has not failed yet begins with the first query, and needs one more run for each spoilt one.

**Tried.** These were weighed, and not built. A random query, or one made of a fresh answer about the failed file, costs the vault a copy of that file for each node, and the file may be the whole dataset.
A query made of the time stays spoilt until its step has passed, and splits the nodes at each step.

**Test.** `TestAGetInMidUploadDoesNotSpoilTheWayPastACache`, which also marks what is left.
