# Behind `proxy_cache` a removed marker vouched for half an upload

**Showed.** nginx cached for ten minutes. The publisher removed `.done` and began an upload. Two minutes later the agent switched to half of it.

**Found by.** A tester of the vault's clients.

**Cause.** Since [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md) listings passed the cache, but the marker's `HEAD` did not.

**Fix.** The `HEAD` for a hidden marker that follows each listing has `mete-fresh` too, if the server takes that. The idle checks go without, since such a cache fetches the whole file for each.

**Cost.** The cache fetches the marker once for each look. A server that takes the parameter for folders, but answers it with 404 for files, [needs `--trust-cache`](marker-minds-fresh-query.md).

**Test.** `TestAHiddenMarkerIsAskedForPastAProxysCache`, which fails without the fix. `TestAFileThatDeniesAQueryIsAskedForWithout` holds what worked before.

**Left.** A cache that the parameter does not pass: see [cached-marker-outlasts-removal](cached-marker-outlasts-removal.md).
