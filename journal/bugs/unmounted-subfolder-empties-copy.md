# A disk that was away emptied its part of the copy

**Found by** a model tester, on other tools' public bug reports.

**How it showed.** A disk inside a source folder was not mounted. `get` deleted that part of the copy, said done, and
later bought it again.

**Cause.** Only a wholly empty tree was refused. Nothing recorded which folders were mount points.

**Fix.** A path's listing and `mete vault`'s name their mount points, and a note beside the output keeps them. Files may
not leave a folder that was one and no longer is ([rule 1](../whole-releases.md)). Another web server shows no mount
points, and a first sync has no note, so neither can tell.

**Test.** `TestAFolderWhoseDiskIsAwayIsNotEmptied` in internal/fleettest.

**Kin.** A model tester found that `mete seal` still sealed such a folder as empty, and peers believe a seal. A seal now
records the mount points below its top, and the next seal that replaces or reuses it makes the same check
(`TestAFolderWhoseDiskIsAwayIsNotSealedAsEmpty`).

The same tester lost files that `mete vault` reached through a link out of the tree. A file or folder that turns into
such a link now stops the sync too (`TestFilesBehindALinkToADiskThatIsAwayAreKept`).

That also refused a sound release in which a file became a link to the system's own, as a model tester found. The vault
now says which links lead to something, and only the others count (`TestAFileMayBecomeALinkToOneThatTheVaultDoesNotServe`).

An empty disk in place of the right one is still a mount point, and passed. A mount point with no plain file below it now
counts as away (`TestAnEmptyDiskInPlaceOfTheRightOneEmptiesNothing`). To empty one on purpose takes `--skip-unfit-seal` once.
A model tester found that this took a disk with only excluded files for empty. Such a disk is now listed whole before the
refusal (`TestADiskThatHasOnlyExcludedFilesIsNotCalledEmpty`).
