# A wrong hash that had failed cost all that the right job had saved

**Showed.** Four peers with no sum were stopped half-way, run with yesterday's `--sha256` until it failed, and then run as at first. Each bought its saved share again.

**Found by.** A tester of the handover. It came with the mend of [failed-hash-is-forgotten](failed-hash-is-forgotten.md).

**Cause.** A donor's file that failed the donor's own sum shut out every older donor's part of it, beside the rule for pieces in doubt. It also stopped the job from resuming, and began the count of reads anew.

**Fix.** Such a failure now counts as if it were on that donor's record, and [the rule](../facts.md#pieces-in-doubt) judges each older donor. One that had no sum or seal is in doubt only if the sum was the vault's own.
The rule now also covers the spot checks and beginnings of pieces that a job takes from its earlier self. Those of a file in doubt had come back, unless it was whole.

**Cost.** [older-damage-outlives-hash](older-damage-outlives-hash.md), since mended: the third run now needs `--hash-was-wrong`. The journal has a new kind of record, which earlier releases pass over. After a hash that failed is left out, the count for `--max-reads` goes on.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged`, `TestAJobThatComesBackAfterAWrongHashHasItsSpotChecksAndItsCount` and `TestAJobThatLosesItsSumHasNoChunksOfAFileThatFailedIt` fail without the fix.
