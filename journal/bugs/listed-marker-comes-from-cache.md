# A cache answered for a marker that the list of checksums named

**Found by** a model tester, on web servers and caches.

**How it showed.** The list had a line for the marker, as `sha256sum *` gives it. The publisher removed the marker and began to upload. Behind nginx's cache, `get` said done with half of the upload.

**Cause.** A name in the list that the index lacks is added by a plain `HEAD`. `checkMarker` took every file of the release for listed.

**Fix.** Only the vault's own listing shows that a marker is there. Any other is asked for past the cache. Under `--files-from-checksums` that no longer
waits for a sign of a cache: the marker is missing if the query does not find it, but finds another file of the release.

**Cost.** One or two more `HEAD`s in each look, for a marker that is not listed.

**Test.** `TestNoCacheAnswersForAMarker` in internal/resolve.
