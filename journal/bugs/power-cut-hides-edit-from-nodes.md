# After a power cut at the source, `get` kept a file's old bytes

**Showed.** A source file kept a write and lost its new ctime. `get` from the path, or from `mete vault`, said done with the old bytes.

**Found by.** A model tester.

**Cause.** Both made a version of the inode, size and times, and that was believed across a restart of the machine.

**Fix.** On a local disk `mete vault` adds a hash of the bytes to each ETag. For a path, each fact records the mount in which it was gained, and counts in no other.

**Cost.** See [the options and costs](../same-file.md).

**Tests.** `TestAVersionOutlastsAMountOnlyWithItsBytes`, `TestAVaultOnALocalDiskListsAndServesVersionsWithTheirHashes` and `TestAChangeTimeProvesAFileOnlyWithinOneMount`.
