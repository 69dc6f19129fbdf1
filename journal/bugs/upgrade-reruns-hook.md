# An upgraded agent ran its hook again on the same data

**Showed.** With `--files-from-checksums` on a path, the first job after an upgrade from dea0d410 moved `current`.

**Found by.** A model tester, on sources and releases.

**Cause.** The listing now names folders, for their modes, so the two versions' lists differed.

**Fix.** A folder that only one version lists counts as the same if the other has it on the disk, with a mode that fits.

**Cost.** One `stat` for each such folder.

**Test.** `TestAFolderThatOnlyOneVersionListsNeedOnlyFitTheOther`.
