# After a restore from tar, the switch took local files back to their old bytes

**Showed.** A file that changed after the restore was not copied again. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** tar cuts times to the second, so the copy passed for the work of `--prepare`.

**Fix.** A copy with the carried bytes may have its time cut to the second.

**Test.** `TestACatchUpFollowsTheVersionInUse`.
