# One large sync holds up small datasets

**Showed.** While a dataset of 80,000 files trickled in from a slow vault, releases of one file for the agent's other datasets switched after 60 s, 120 s and so on. No release of mete had this.

**Found by.** A model tester.

**Cause.** One sync could fill the whole [budget of memory](../process-limits.md). One dataset a minute could then pass it, even if the last to do so had ended at once.

**Fix.** No sync counts for more than half of the budget. The queue no longer has a clock for overdrafts: a dataset may begin if all the syncs that fill the budget are a minute old.
So several slow syncs delay the others by one minute in all. The cost is that two large datasets may be at work at once.

**Test.** `TestSlowSyncsThatFillTheBudgetLetOthersPass`.
