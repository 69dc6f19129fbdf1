# Behind a cache an agent failed each release that added a file, and bought it again

**Showed.** Behind nginx's `proxy_cache`, each read of a new file ended in "still served, but is no longer listed". The agent paid for it at every retry, until the cache expired.

**Found by.** A tester of the vault's clients.

**Cause.** The fix for [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md) learnt only in a walk whether the server takes `mete-fresh`. An agent walks with one source and reads with another, which had its reads confirmed by the cache.

**Fix.** Each of a tree's listings is asked for with the parameter, whether or not its source has walked.

**Cost.** A server that minds it gets one more request in each of an agent's syncs, or a few if its first reads end together.

**Test.** `TestASourceThatHasNotListedConfirmsPastACache`, which fails without the fix.
