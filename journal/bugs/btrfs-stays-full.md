# On btrfs the disk stayed full after room had been made

**Showed.** A new version fitted only in the place of an unfinished one. mete removed that, and still failed with "the disk is full". So did a rerun at once. ext4 and XFS finished.

**Found by.** A tester of operations.

**Cause.** mete asks for the free space before it reserves a file, and btrfs counts what has been freed only when it next commits, up to 30 s later.

**Fix.** On btrfs, a file that does not seem to fit has the disk synced, and is measured again.

**Cost.** One `syncfs` before that error.

**Test.** `TestRoomThatHasJustBeenFreedCounts` has only the second look, as the tests cannot mount btrfs. On a real one the tester's case failed before, and passed three times of three after.
