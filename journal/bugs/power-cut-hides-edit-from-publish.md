# After a power cut, `publish` released a file's old bytes

**Showed.** A file was written in place with `fdatasync`, and the power failed before its ctime reached the disk. The next release had its old bytes.

**Found by.** A model tester.

**Cause.** The publisher's cache of hashes believed a ctime in any later boot.

**Fix.** The cache's key has the boot and the mount, from `tripwire.MountOf`. A seal of a local path records its mount too, for `mete seal --reuse`.

**Cost.** The first publish or seal after a restart of the machine reads every file.

**Test.** `TestAMemoKnowsAFileOnlyWithinOneMount`.
