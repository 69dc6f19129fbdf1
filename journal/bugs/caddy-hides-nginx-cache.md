# A proxy hid nginx's cache, and the last list of checksums was believed

**Found by** a model tester, on web servers and caches.

**How it showed.** Caddy stood before nginx's `proxy_cache`. After a complete upload, `get --checksums` said done with the last release, or with a mix of two.

**Cause.** A manifest was asked for past the cache only if some answer had shown a sign of one. Caddy puts its own `Server` header first, and mete read no other.

**Fix.** A list or a named seal is always asked for with `mete-fresh`, and the guess is deleted. If the server refuses the query, the plain answer still counts.
For files with no hash, every `Server` header is now read.

**Cost.** A named seal takes one more `HEAD` in each look. A URL that takes no query costs one refused request in each look, and some seconds if it fails with a status such as 500. With `--marker` that is about a minute.

**Test.** `TestAManifestIsFetchedPastACache` and `TestACacheIsKnownByAnyServerThatItsAnswerNames` in internal/resolve.

**What remains.** A file with no hash is still asked about past a cache only if the answer shows a sign of one, since that request may fetch the whole file.
