# An edit through a mapping on tmpfs was destroyed

**Showed.** The edit was nowhere after a rerun or a new version.

**Found by.** A model tester, on the disk.

**Cause.** Such a write moves no time, so it passed for rot.

**Fix.** Where `FS.HidesWrites` is true, a file is hashed before its last name goes.

**Cost.** On tmpfs, FUSE and network disks, outgoing files are hashed, rot is set aside, digests are not remembered, and a repair needs room for a copy.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.
