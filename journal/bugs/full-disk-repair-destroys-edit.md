# A repair on a full disk destroyed an edit

**Showed.** The edited bytes were nowhere on the disk.

**Found by.** A model tester, on the known issues.

**Cause.** A new mode was taken to explain a new change time.

**Fix.** A file is repaired in place only if its whole stamp is unchanged. `TestARepairWithNoRoomForACopyKeepsTheFilesAccess` relied on the bug, and now has the file hashed between its `chmod` and its rot.

**Cost.** Rot after a `chmod` stops a repair that has no room.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.
