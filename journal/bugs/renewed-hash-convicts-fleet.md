# A renewed hash under a kept ETag had honest peers convicted

**Showed.** Four honest peers under the checksum rule were stopped half-way. The file changed, kept its ETag, and got a new hash. In every later run they convicted one another, and none finished.

**Found by.** A tester of the core.

**Cause.** The mend of [corrected-hash-drops-saved](corrected-hash-drops-saved.md) took the old pieces as settled, so they were signed. No peer can tell a corrected hash from a changed file.

**Fix.** By [the rule for pieces in doubt](../facts.md#pieces-in-doubt) they are provisional: the new hash settles them or has them replaced, and until then nothing is signed. No sample is spent on them.

**Cost.** Other peers take no unsigned piece at first, so a second reader reads it. After a corrected hash four peers read about 825 chunks, where they had read 739; none was one that its reader had saved.
Under a pinned `--rule quorum` nothing is provisional, and the pieces are read again, as in 0790001.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged` and `TestAnEarlierJobsReadThatWaitsForTheHashIsNotSampled` fail without the fix.
