# A vault's own seal emptied a folder whose disk was away

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** A disk below the folder of `mete vault --seal` was unmounted. `get` exited with 0, and the copy lost those files.

**Cause.** The vault seals whatever it finds, and `checkDropped` believed any seal.

**Fix.** A seal that was made of a listing, and is found beside it, lifts no check of mounts or links. The vault could not have made
that check itself, as it remembers nothing across a reboot. To retire such a disk now takes `--skip-unfit-seal` for one run, as with no seal.
A peer that is given that seal's URL as `--seal` lists nothing, and goes by the seal.

**Test.** `TestAVaultsOwnSealEmptiesNoFolderWhoseDiskIsAway` in internal/fleettest.
