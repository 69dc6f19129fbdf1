# A passing fault, or a redirect to another host, had a tree listed by a cache

**Showed.** Behind nginx's `proxy_cache`, `get --trust-mtime` said done on a mix of two releases, if the vault answered 500 for two seconds, or stalled for 70, or the URL was redirected to the cache's host.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [reverse-cache-mixes-tree](bug-reverse-cache-mixes-tree.md) took all but four statuses, and silence too, for a refusal of `mete-fresh`, and listed without. And it put the parameter back only after a redirect within one host.

**Fix.** An error that may pass is waited out, as for any other request. The parameter follows every redirect whose target has no query.

**Cost.** A server that always answers the parameter with 500, or hangs up on it, is now asked for ever, with a warning that names it (fresh-query-always-fails).
It looks just like a failing vault behind a cache, and to wait is better than a wrong copy. That case of `TestAServerThatMindsAQueryIsListedWithout` is expected to fail. Have the server allow the parameter, or deny it with 403.

**Test.** `TestAFaultThatPassesLeavesNoListingToACache` and `TestARedirectToAnotherHostLeavesNoListingToACache`, which fail without the fix.

**Left.** A vault that answers 403, 404, a web page or an empty listing for as long as a look takes, while its cache still answers the plain names. These are the very answers of a server that minds the parameter, which must be listed without.
`TestADenialThatPassesLeavesNoListingToACache` is expected to fail. A redirect to a URL with a query of its own is followed as it is, since that may be signed. Have listings bypass the cache, or publish a hash or a seal.
