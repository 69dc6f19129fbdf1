# Behind a cache, an index with exact times failed a sound release

**Found by** a model tester, on web servers and caches.

**How it showed.** nginx's cache stood before a JSON index or `mete vault`. After a complete upload, `get --checksums` failed with "listed as of ..., but served as of ..." or with 412, until the cache expired.

**Cause.** The way past the cache opened only after a failed checksum, and both errors come sooner.

**Fix.** A `HEAD` that its entry contradicts is repeated under a `mete-job` query that is made from the entry. If that answer fits the entry, all requests for the file go the same way.
A read that gets 412 is [repeated past the cache](resized-file-fails-seal-behind-cache.md).

**Cost.** The cache fetches each such file once more, for the whole fleet.

**Test.** `TestAFileWhoseHeadCannotBeCurrentIsFoundAndReadPastTheCache` and `TestAReadThatGetsAnotherVersionIsRepeatedPastTheCache` in internal/source/web.

**What remains.** A listed file for which the cache has kept a 404 still fails the listing.
