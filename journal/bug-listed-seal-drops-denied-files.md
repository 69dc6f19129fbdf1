# A seal that was made of a listing let peers delete a denied folder

**Found by** a model tester, on the sources.

**How it showed.** Apache could not read one folder of a release, and left it out of its index. `mete seal URL` and `get` both
exited with 0, and the folder was gone from the copy. With no seal, `get` stopped and kept it.

**Cause.** Peers did not ask for the missing files under such a seal, since `mete seal` had asked. But that asks only if it is given the last seal.

**Fix.** Peers ask, unless the seal records that it was made with `--skip-denied-links`. That is a new optional field of the seal's index, which older releases ignore.

**Test.** `TestASealOfAListingDropsDeniedFilesOnlyIfItsPublisherSaysSo` in internal/fleettest.
