# A seal that was made of a listing let peers delete a denied folder

**Found by** a model tester, on the sources.

**How it showed.** Apache could not read one folder of a release, and left it out of its index. `mete seal URL` and `get` both
exited with 0, and the folder was gone from the copy. With no seal, `get` stopped and kept it.

**Cause.** Peers did not ask for the missing files under such a seal, since `mete seal` had asked. But that asks only if it is given the last seal.

**Fix.** Peers ask, unless the seal records that it was made with `--skip-denied-links`. That is a new optional field of the seal's index, which older releases ignore.

**Cost, since mended.** A peer that missed the one seal with that flag stopped at the next (missed-seal-refuses-closed-folder, found by a model tester).
We had feared that to carry the flag over would turn the guard off for good. It does not, if only a seal that has passed the same check against
its predecessor carries it: the publisher then asks at every step. A seal that is made without the last one lacks the flag, and peers ask again.
`TestAPeerMayMissTheSealThatLeftOutADeniedFolder` has both halves.

**Test.** `TestASealOfAListingDropsDeniedFilesOnlyIfItsPublisherSaysSo` in internal/fleettest.
