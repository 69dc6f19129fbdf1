# Behind nginx's `proxy_cache`, agents switched to a mix of two releases

**Showed.** Releases were switched atomically, and nothing failed. Agents with `--trust-mtime` made `current` of one folder of the new release and eleven of the old.

**Found by.** A tester of the vault's clients.

**Cause.** nginx ignores a client's `Cache-Control: no-cache`. Each folder's listing left its cache at another moment, so two walks agreed on the same mix.

**Fix.** A tree's listings are asked for with `mete-fresh=RANDOM` in the query, once the server has listed the top folder in spite of that. If it refuses, or lists nothing, they go without, as before.
So they do if the URL has a query that may choose the tree. Files never get the parameter, since nginx would then fetch a whole file for each `HEAD`. They are held to the listing, as behind any cache.

**Cost.** Listings reach the vault, and each leaves an entry in the cache until that expires. A server that refuses the parameter gets one more request in each walk.
While the cache still serves a file that has changed, peers wait, and after two minutes say so.

**Test.** `TestACacheThatIgnoresNoCacheMixesNoReleases` and `TestACacheIsNotAskedWhileItsVaultIsAway` fail without the fix. `TestAServerThatMindsAQueryIsListedWithout` holds what worked before.

**Left.** A cache that ignores both the header and the query, or lies before a server that refuses the parameter. No request then reaches the vault, and the answers are those of a vault that holds the mix, so no client can tell.
`TestACacheThatIgnoresTheQueryTooMixesNoReleases` is expected to fail. Have listings bypass the cache, or publish a hash or a seal, and give no `--trust-mtime`.
A single file has no listing, and is the version that the cache has.
