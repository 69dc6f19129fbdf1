# A sparse local file filled the disk, and blocked every release

**Showed.** A file of 2 GiB with 11 bytes of data was written out whole at each try.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** `disk.CopyInto` wrote every zero.

**Fix.** It leaves a hole for each 256 KiB of zeros, for all its callers.

**Test.** `TestACopyKeepsLongRunsOfZerosAsHoles`.
