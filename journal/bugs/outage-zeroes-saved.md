# A passing outage of the disk made mete write zeros over saved chunks

**Showed.** On ext4, reads failed for three seconds in mid-sync. 13 saved chunks were zeroed and 264 bought again. The final copy was exact.

**Found by.** A tester of the fix for [btrfs-rot-never-repaired](btrfs-rot-never-repaired.md), which caused it.

**Cause.** A write beside a saved piece must read the block that they share. `writeOverRot` took one failed read of that for rot, and replaced it.

**Fix.** It asks as `SavedFile` does: the block must fail twice, and the disk answer another read after each time. Otherwise the write fails.

**Cost.** Three more small reads for a rotten block. An outage ends the run, as it did in 0790001, and the same command resumes.

**Test.** `TestAWriteInAnOutageZeroesNoSavedPiece`. Without the fix the saved piece reads as zeros.
