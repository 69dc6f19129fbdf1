# A stale seal took the copy back when the tree could not be listed

**Found by** a model tester, on web servers and folders.

**How it showed.** Under `--skip-unfit-seal`, the top folder gave no listing for a moment, and the copy went back to the
stale seal's release.

**Cause.** With no listing, the seal beside the data stood alone, although this peer had found that very seal stale.

**Fix.** `checkLoneSeal` refuses a seal that this peer has done without ([rule 1](../whole-releases.md)). Giving it as
`--seal` is the way on.

**Test.** `TestASkippedSealDoesNotTakeTheCopyBack` in internal/fleettest.
