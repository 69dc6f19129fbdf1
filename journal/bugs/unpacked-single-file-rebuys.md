# A single file that a hook consumed was bought again

**Showed.** The dataset was one file, and the hook unpacked and removed it. It was bought twice, and if the hook then failed, again and again.

**Found by.** A tester of the agent.

**Cause.** The fix of [unpacking-hook-rebuys](unpacking-hook-rebuys.md) spared a folder that the hook had emptied, but not a version that was gone.

**Fix.** A single file that goes while the hook runs is taken for the hook's doing too.

**Cost.** If it was the operator who deleted it in that time, it may stay away until a restart or the next release. A tree whose folder itself is gone is still fetched again, whoever took it.

**Test.** `TestASingleFileThatAHookConsumesIsNotBoughtAgain`, which fails without the fix.
