# One get in mid-upload put the old files under a sealed job's query

**Found by** a model tester of [resized-file-fails-seal-behind-cache](resized-file-fails-seal-behind-cache.md), whose fix widened it.

**How it showed.** Behind nginx's cache, the seal was uploaded before the files, and one `get` ran in between. After the upload every run failed with "does not match the seal", until the cache let go.

**Cause.** The early run read the old files under `mete-job=ID`, and the cache kept them. The ID is the job's, so no later run uses another. The 404 of a new file was enough to send all reads that way.

**Fix.** An absent file no longer raises the doubt, so such a run stops before it uses the query.

**Cost** (`cached-absence-fails-new-file`). A cache that keeps a 404 for a new file fails the job until it lets go.

**Tried.** Repeating only the absent file's read under the query. The added round trip let another file's hash fail first, which spoilt the query in 2 of 5 runs.

**Left.** If the early run meets a changed file before an absent one, it still spoils the query. Upload the seal last, or purge the cache.
A count of failures in the query, as in [early-list-poisons-cache-bypass](early-list-poisons-cache-bypass.md), should let a rerun pass. It has not been built for seals.

**Test.** `TestAnAbsentFileSendsNoOtherPastTheCache` in internal/source/web. `TestAGetInMidUploadDoesNotSpoilASealedJob` in internal/fleettest/nightly marks what is left,
and `TestAReadThatGetsAnotherVersionIsRepeatedPastTheCache` marks the cost.
