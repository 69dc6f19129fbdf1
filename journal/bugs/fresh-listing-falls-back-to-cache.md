# A passing fault, or a redirect to another host, had a tree listed by a cache

**Showed.** Behind nginx's `proxy_cache`, `get --trust-mtime` said done on a mix of two releases, if the vault answered 500 for two seconds, or stalled for 70, or the URL was redirected to the cache's host.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md) took all but four statuses, and silence too, for a refusal of `mete-fresh`, and listed without. And it put the parameter back only after a redirect within one host.

**Fix.** An error that may pass is waited out, as for any other request. The parameter follows every redirect whose target has no query.

**Second fix.** A 403, a 404, a web page or an empty listing that passed still sent mete to the cache, and so did a URL or a redirect with a query of its own. These are the very answers of a server that minds the parameter, so no request tells the two apart.
Now one rule holds for each folder (`readEntries`). It is asked for with the parameter. Where the server may have minded that, the plain name's answer stands in only if it is the same, or comes from no cache:
neither it nor a redirect before it has an `Age` or is nginx's, whose cache gives no sign. Otherwise the run stops, and names `--trust-cache`, under which the parameter is never sent.

**Cost.** An nginx that minds a query needs that flag, even with a seal. So does any server that always answers the parameter with 500, or hangs up on it (fresh-query-always-fails). That looks just like a failing vault,
which must be waited for, so there the flag is named in each warning. A tree whose URL has a query that is no credential has each folder listed twice, and waits up to two minutes for a cache.

**Test.** `TestAFaultThatPassesLeavesNoListingToACache` and `TestARedirectToAnotherHostLeavesNoListingToACache` fail without the first fix. `TestADenialThatPassesLeavesNoListingToACache`, `TestAQueryOfItsOwnLeavesNoListingToACache`,
`TestACachesRedirectLeadsNoListingToAnOldRelease` and `TestAServerThatMindsAQueryIsListedWithout` fail without the second.

**Rejected.** No fallback at all. Simple servers take a query for part of the name, and each would need the flag.

**Left.** A cache that gives no `Age` and does not call itself nginx passes for the vault. [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md) says why no client can tell.
`TestADenialThatPassesLeavesNoListingToACacheThatGivesNoSign` is expected to fail.

A server that always fails on the parameter is waited for without end, unless the flag is given (fresh-query-always-fails). So is a tree with no seal whose files alone fail on it, as the seal is asked for so.
There a look that began in mid-upload once never ended either, even when a seal had come that was made without `--from` (found by a tester of the fixes). That seal did not fit the old listing,
and the tree was listed again only after the request that fails. Now that comes first (`TestALookThatWaitsPastCachesSeesTheRestOfAnUpload`).
After a 429, or a redirect to a host that is down, the warnings do not name the flag.
A vault that is down behind a cache gives the same answers for as long as it is down: to list without the parameter is the bug above, and to give up fails a night that waiting would save.
One case of `TestAServerThatMindsAQueryIsListedWithout` is expected to fail, as is `TestATreeIsNotWaitedForBecauseItsFilesFailOnAQuery`.

**Tried for that.** Asking by the plain name after a 500, under the rule for a denial. `TestAFaultThatPassesLeavesNoListingToACache` then fails, and nginx still needs the flag.

**No probe helps.** Two real nginx were given the same rule against a query: 500 to any, 404 for files, or 404 in one folder. One had no cache. The other had `proxy_cache`, keyed on `$uri$is_args$args`,
and behind that the marker was removed or a file added. Both gave the same status, headers and body for the plain names, for the query on folders and files, for a name never asked before, and for other spellings of the path (`//%2Edone`).
So a client that goes on with the first takes old data from the second. Only the operator can tell them apart, which is what `--trust-cache` says.

**With a manifest.** Under `--seal` the request that the cache or rule answers wrongly is never made ([manifest.md](../manifest.md); `TestWithASealTheVaultIsAskedForBytesAlone`).
