# A seal that was made of a listing let peers delete a denied folder

**Found by** a model tester, on the sources.

**How it showed.** Apache could not read one folder of a release, and left it out of its index. `mete seal URL` and `get` both
exited with 0, and the folder was gone from the copy. With no seal, `get` stopped and kept it.

**Cause.** Peers did not ask for the missing files under such a seal, since `mete seal` had asked. But that asks only if it is given the last seal.

**Fix.** Peers ask, unless the seal records that it was made with `--skip-denied-links`. That is a new optional field of the seal's index, which older releases ignore.

**Cost.** A peer that missed the one seal with that flag stops at the next, until it is given `--skip-unfit-seal` (missed-seal-refuses-closed-folder, found by a model tester).
We do not carry the flag over to later seals, since one use would then turn the guard off for good.

**Test.** `TestASealOfAListingDropsDeniedFilesOnlyIfItsPublisherSaysSo` in internal/fleettest.
