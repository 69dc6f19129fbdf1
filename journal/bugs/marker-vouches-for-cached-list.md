# A marker vouched for half a list that a cache had kept

**Showed.** `get` exited with 0 with two of six files.

**Found by.** A model tester.

**Cause.** Only listings and the pointer were fetched past caches, so both readings of `--checksums` came from the cache.

**Fix.** `--checksums` and `--seal` are fetched with a new query wherever a cache may answer. Under a marker, a list that only a cache may have given is refused ([cached-versions](../cached-versions.md)).

**Test.** `TestAManifestIsFetchedPastACache` and `TestAMarkerVouchesForNoListThatOnlyACacheMayServe`.
