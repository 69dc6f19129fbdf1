# Every file of a FUSE source was bought again after a remount

**Showed.** A second `get` from sshfs read all 1,200,000 unchanged bytes again, under `--checksums` or `--trust-mtime`.

**Found by.** A model tester, on other tools' public bug reports.

**Cause.** A version included the inode, and such a mount numbers its files in the order of their first lookups.

**Fix.** A path on FUSE, SMB, FAT or exFAT leaves the inode out. The importer also knows a file by the version that dea0d410 would give it now.

**Cost.** A seal that lies beside such data, and was made through such a mount, is stale once. Such a fleet must be upgraded all at once, since the two builds name its job differently.

**A fault of the first fix,** which a model tester found. `mete vault` kept the inode, so no seal could fit both a path and the vault that served it. Both now leave it out. So the vault's readers pay for one night when it is upgraded, unless they have a seal, and no longer for a remount.

**Test.** `TestAVersionHasNoInodeThatItsMountMadeUp` and `TestAFileIsKnownByItsFormerVersion`.
