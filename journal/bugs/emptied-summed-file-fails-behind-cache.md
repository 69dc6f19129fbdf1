# Behind a cache, a file that had become empty failed its checksum for good

**Found by** a model tester, on web servers and caches.

**How it showed.** One file of a release became empty. Each `get --checksums` failed, although it looked past the cache.

**Cause.** The `HEAD` went past the cache, but the `GET` that confirms an empty file did not, and got the old bytes.

**Fix.** The requests that confirm a file's version or its emptiness go the way that its reads do.

**Cost.** None.

**Test.** `TestAFileIsFoundEmptyWhereItsHeadWent` in internal/source/web.
