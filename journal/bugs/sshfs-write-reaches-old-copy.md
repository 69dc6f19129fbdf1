# On sshfs mete wrote through its own hard links

**Showed.** A user's edit was overwritten, and the published copy was spoilt.

**Found by.** A model tester, on the disk.

**Cause.** sshfs reports one name for a linked file, so it passed for unshared.

**Fix.** The store tries a link between two temporary files first, and copies if the disk does not count it.

**Cost.** Unchanged files are copied on such disks.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.
