# `--skip-weak-checksums` published what was read once on the strength of a weak sum

**Showed.** Under `--read-twice always` a bit flipped in a read of a file with `Content-MD5`. The fleet was run again with `--skip-weak-checksums`, and four of four said done with that bit.

**Found by.** A tester of the core.

**Cause.** A weak sum is no part of a job's name, so the store was resumed as it stood.

**Fix.** A job that has lost a sum which its pieces wait for is put by, and begins again as its own heir, under [the rule for pieces in doubt](../facts.md#pieces-in-doubt).

**Cost.** Where reads are made twice, the flag costs the files that had a weak sum and were unfinished or had failed it. Elsewhere it costs nothing, as before.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged` fails without the fix.
