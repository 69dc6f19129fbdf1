# Behind nginx's `proxy_cache`, agents switched to a mix of two releases

**Showed.** Releases were switched atomically, and nothing failed. Agents with `--trust-mtime` made `current` of one folder of the new release and eleven of the old.

**Found by.** A tester of the vault's clients.

**Cause.** nginx ignores a client's `Cache-Control: no-cache`. Each folder's listing left its cache at another moment, so two walks agreed on the same mix.

**Fix.** A tree's listings are asked for with `mete-fresh=RANDOM` in the query; [fresh-listing-falls-back-to-cache](fresh-listing-falls-back-to-cache.md) has the rule for a server that minds that.
A listing whose `Age` shows that it was kept in spite of the parameter is refused, unless `--trust-cache` is given. Files never get the parameter, since nginx would then fetch a whole file for each `HEAD`. They are held to the listing, as behind any cache.

**Cost.** Listings reach the vault, and each leaves an entry in the cache until that expires. A server that refuses the parameter gets one more request in each walk.
While the cache still serves a file that has changed, peers wait, and after two minutes say so. A cache that ignores the query and gives an `Age` needs the flag, even with a seal.

**Test.** `TestACacheThatIgnoresNoCacheMixesNoReleases`, `TestAListingThatACacheOwnsToHavingKeptIsRefused` and `TestACacheIsNotAskedWhileItsVaultIsAway` fail without the fix. `TestAServerThatMindsAQueryIsListedWithout` holds what worked before.

**Left; no fix is possible.** A cache that gives no `Age`, and ignores both the header and the query, as nginx's does with `proxy_cache_key $uri`. Or it does not call itself nginx, and the vault refuses the parameter.
Take that cache with a mix, and a vault with no cache that holds the same mix. No listing reaches the first vault, so both give the same answers, and from the second the mix must be copied.
Waiting does not help, as no answer says how long the cache lasts.
`TestACacheThatIgnoresTheQueryTooMixesNoReleases` is expected to fail. Have listings bypass the cache, or publish a hash or a seal, and give no `--trust-mtime`.
A single file has no listing, and is the version that the cache has.

**With a manifest.** Under `--seal` the request that the cache or rule answers wrongly is never made ([manifest.md](../manifest.md); `TestWithASealTheVaultIsAskedForBytesAlone`).
