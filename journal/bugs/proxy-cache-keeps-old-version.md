# Behind a caching proxy, `get` said done with the old release

**Showed.** Squid, as shipped, answered HEADs from its cache, which it may do for three days. Peers said done with the old
release; under a seal they were refused with 412 without end.

**Found by.** A tester of the vault's clients.

**Cause.** mete never asked caches to check with the vault.

**Fix.** Every request but a read of the data has `Cache-Control: no-cache`, on S3 too. On a web server so has a read of the seal,
and a read that gets 412 is made once more with it.

**Cost.** Those requests now reach the vault. The data can still come from a cache.

**Test.** `TestACacheOnTheWayIsToldToAskTheVault`. 0790001 lists and reads the old version.
