# On tmpfs or FUSE, a single file that one release had closed stayed closed

**Found by** a model tester, on the fixes to the disk. Release dea0d410 never closed it.

**Cause.** A single file that had to be hashed counted as touched, and so lost the bits that it was owed. On such disks every file is hashed.

**Fix.** It counts as touched only if its change time has moved.

**Test.** `TestASingleFileOpensWithItsSourceThoughItHadToBeHashed`.
