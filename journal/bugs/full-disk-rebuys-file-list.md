# On a full disk every try buys the whole list again

**Showed.** Each of five tries paid for about 230 chunks.

**Found by.** A model tester, at a497ffdd.

**Cause.** A list that the disk refused lived only until the look ended, and the part that the disk had taken was deleted.

**Fix.** The process holds that list in memory, and passes it on. The part on the disk stays for the next run; see [the decision](../sections-wait.md).

**Test.** `TestADiskThatTakesNothingStopsNothing` in internal/sections.
