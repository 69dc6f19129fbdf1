# Once one file had failed its checksum, the next run bought the sound files again

**Showed.** Among liars, a file of 2 MB failed its hash, and one of 3,000 chunks matched and was saved. Three reruns read 3,494, 2,375 and 0 chunks of the sound one.

**Found by.** A model tester, in 2b2c2452. No release had it.

**Cause.** A job that [began afresh](../beginning-afresh.md) unsettled the pieces of every file, and its reads raced with the hashing of the sound ones.

**Fix.** That change was undone.

**Test.** `TestTheSameCommandFinishesOnceASharedCacheIsPurged` asserts again that a rerun after a failed checksum reads nothing.
