# Every file of a FUSE source was bought again after a remount

**Showed.** A second `get` from sshfs read all 1,200,000 unchanged bytes again, under `--checksums` or `--trust-mtime`.

**Found by.** A model tester, on other tools' public bug reports.

**Cause.** A version included the inode, and such a mount numbers its files in the order of their first lookups.

**Fix.** A path on FUSE, SMB, FAT or exFAT leaves the inode out. The importer also knows a file by the version that dea0d410 would give it now.

**Cost.** A seal that lies beside such data, and was made through such a mount, is stale once. Such a fleet must be upgraded all at once, since the two builds name its job differently.

**Still open** (fuse-seal-refused-by-vault, found by a model tester). `mete vault` keeps the inode, so its readers pay for a remount, and no seal beside the data fits both a path and the vault that serves it. We had the vault leave it out too, and undid that. Its readers trust its ETags, so a tester's file that was replaced under the same size and mtime kept its old bytes (`TestAServerOnFUSETellsAReplacedFileByItsInode`).

**Test.** `TestAVersionHasNoInodeThatItsMountMadeUp` and `TestAFileIsKnownByItsFormerVersion`.
