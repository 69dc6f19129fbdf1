# With no times of birth, reused inode numbers made a user's folder pass for the copy

**Found by** a model tester, on the fix of [lookalike-folder-is-emptied](lookalike-folder-is-emptied.md).

**How it showed.** On FUSE over ext4, a new folder and one of its files took the removed copy's numbers. `--delete-foreign` deleted the rest.

**Cause.** Where a folder's age was unknown, one file's number stood in for it.

**Fix.** That file must also have the size, mtime and change time on record, and the last two must differ.

**Cost.** Foreign files are set aside, and not deleted, on a disk with neither kind of time, as with sshfs. So they are,
once, from a copy that 991d55c or an earlier release made.

**Test.** `TestWithNoTimesOfBirthReusedNumbersProveNothing`.
