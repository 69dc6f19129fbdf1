# A cache that keeps 404s fails `--checksums`

**Shows.** A list of checksums names a new file, and a node asks for that file before it has arrived. A cache keeps the 404, as nginx does with `proxy_cache_valid any`.
Once the file is there, each sync still fails, until the cache lets go or is purged. No wrong copy is made.

**Found by** a model tester.

**Cause.** The listing is fetched past the cache, and shows the file. The request for the file itself has no query, and a 404 is not asked for again with one.

**Why it is open.** One attempt at a fix broke a test's count of requests, and was undone.

**Test.** `TestAFileIsListedOnceItHasArrivedThoughACacheKeepsIts404` is expected to fail.
