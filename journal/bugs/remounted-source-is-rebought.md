# Every file of a FUSE source was bought again after a remount

**Showed.** A second `get` from sshfs read all 1,200,000 unchanged bytes again, under `--checksums` or `--trust-mtime`.

**Found by.** A model tester, on other tools' public bug reports.

**Cause.** A version included the inode, and such a mount numbers its files in the order of their first lookups.

**Fix.** FUSE, SMB, FAT and exFAT leave the inode out, unless the mount is [known to keep it](upgrade-splits-fuse-fleet.md). The importer also knows a file by the version that dea0d410 would give it now.

**Cost.** A seal that lies beside such data, and was made through such a mount, is stale once. Such a fleet must be upgraded all at once, since the two builds name its job differently.

**Kin** (fuse-seal-refused-by-vault, found by a model tester). At first `mete vault` kept the inode, so its readers paid for a remount, and no seal beside the data fitted both a path and the vault. We had the vault leave it out too, and undid that: its readers trusted its ETags, so a file that was replaced under the same size and mtime kept its old bytes. The vault now [marks all such files as dated](vault-on-squashfs-keeps-old.md), so one rule serves both. A `Mete-Former-ETag` header lets its readers keep their copies at the upgrade. That costs them a `HEAD` for each dated file that has a new ETag and its old size.

**Test.** `TestAVersionRestsOnlyOnWhatItsMountKeeps`, `TestAVaultThatLeavesOutInodesGivesItsFormerETags` and `TestAFileIsKnownByItsFormerVersion`.
