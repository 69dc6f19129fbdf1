# A cached seal was believed when the index bore out every file

**Found by** a model tester, on web servers and caches.

**How it showed.** A release changed files but kept their sizes and times, and got a new seal. Behind nginx's cache and a JSON index, `get` said done with the last release.

**Cause.** The seal beside the data was asked about past the cache only if some file's version was in doubt.

**Fix.** That seal decides the release, so it is always asked about past the cache, unless `--trust-cache` or `--allow mirror` is given. The sync stops if the cache has another.

**Cost.** One more `HEAD` in each look at a web server. nginx's cache fetches the whole seal for it.

**Test.** `TestASealThatACacheHasKeptVouchesForNoOldRelease` in internal/resolve.
