# To wait for a late seal used up the night's --max-reads

**Showed.** On nginx the data came before its seal. A night took 32 reads of 40, but the agent had checked the stale trailer 12 times, and stopped for good. So did a `get` that was run again and again.

**Found by.** A tester of the fix for [rerun-passes-max-reads](rerun-passes-max-reads.md). With a damaged seal it was older.

**Cause.** Those checks were on the tab of the night to come.

**Fix.** One rule for all checks, idle or waiting: they use what the last night left, and never a night that is yet to come. An agent's stop at half of that.
The first look at new data, and a seal with a new ETag, are news, which the new night pays for. A note, `unfit`, tells a look that it only repeats the last.

**Cost.** Once that room is used, a late seal with the stale one's mtime and size goes unnoticed, with a warning, until the ceiling is raised. Nothing unbilled could show it.
Before its first job a peer has no last night, so there the wait may take a tenth of the first one's ceiling. A check in the midst of a job is still in that job's count.

**Tried.** On paper, a reserve in the new night's count. Nobody knows what the night will need until the seal is there, and half was too little in the case above.
A count of its own for the wait before the first job let that night pass the ceiling, as `TestTrailerReadsAreCountedAcrossRunsAndMadeOnce` showed.

**Test.** `TestWaitingForASealLeavesTheNightItsReads` fails without the fix, for `get` and the agent, with a stale seal and a damaged one. `TestWaitingForTheFirstSealTakesATenthOfTheCeiling` has the first night.

**Left.** A first night that needs that tenth stops short. `TestAFirstNightThatNeedsItsWholeCeilingOutlastsAWaitForItsSeal` is expected to fail.
No program avoids both this and the cost above. Until its trailer is read, a seal that was mended under its old ETag looks just like one that was not, and it may come at any time.
So a peer that is to see it must read without end, and passes any ceiling; and each read before the first night is one that the night may need. A rerun [may pass the ceiling](rerun-at-ceiling-fails.md) as it reads once and is done. A wait has no such end.
`TestALateSealUnderTheOldETagIsSeenThoughTheWaitHasUsedItsRoom` shows the cost above, and is expected to fail too.

**Closed.** Between jobs a check of a footer is outside `--max-reads`, so a wait takes nothing from the job and never stops looking. The half, the tenth and the `unfit` note are gone; see [manifest.md](../manifest.md).
`TestAFirstNightThatNeedsItsWholeCeilingOutlastsAWaitForItsSeal` and `TestALateSealUnderTheOldETagIsSeenHoweverLongTheWait` are ordinary tests.
