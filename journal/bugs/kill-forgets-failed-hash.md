# A kill just after a hash had failed forgot that

**Showed.** A run with no sum saved a damaged read. The next had the right hash, warned that the file did not match, and was killed within a tenth of a second. The third had no hash, [was not asked](older-damage-outlives-hash.md), and said done with the damage.

**Found by.** A tester of that fix.

**Cause.** The warning came before the sync that has the failure.

**Fix.** The warning and the `failed` event follow that sync. A peer that is killed sooner has told nobody, and is as one that was stopped before it tried the hash.

**Cost.** One more sync when a file fails, at most twice a second. If many fail together, the others' warnings come with the next.

**Test.** `TestAMismatchIsOnTheDiskBeforeItIsTold` fails without the fix.
