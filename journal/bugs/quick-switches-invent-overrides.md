# A release just after a rollback made a later rollback write overrides that nobody had asked for

**Showed.** The overrides gained a line for each file, which then beat the operator's own rule for the folder.

**Found by.** A model tester, at 6aa6a348.

**Cause.** The rollback opened files that an older version shared. The parting closed those inodes again, but left them on record as open in the version that had been in use briefly. Its next admission took that for the operator's closing.

**Fix.** A parting first records the access that each inode will get back, in every copy that has the inode. A closing rule looks at the disk for each shared file that the version in use lacks. See [the decision](../access-of-shared-files.md).

**Test.** `TestQuickSwitchesInventNoOverride` and `TestARuleClosesAFileThatWasOpenedThroughAPrunedVersion`.
