# A mount beneath a missing disk was filled

**Showed.** An agent bought 300 of 300 chunks again.

**Found by.** A model tester, on the manual.

**Cause.** It asked only whether the path was still a mount point.

**Fix.** It also notes the file system's type and which folder of it is mounted. A token on the disk would make it wait after each reformat. Two whole disks of one type, stacked, are still not told apart.

**Cost.** The time has not been measured.

**Test.** `TestAnAgentWaitsForADiskThatLayOnAnotherMount`.
