# A hung --prepare held up every later release

**Showed.** After two releases on which the command hung, the agent never took the one that mended the data.

**Found by.** A model tester.

**Cause.** A sync that had all its pieces counted as gaining for ever.

**Fix.** A newer version waits for the command only for twice the patience, or twice the last run that ended. Each cut doubles that bound.

**Test.** `TestAHungPrepareHoldsUpNoLaterRelease` and `TestAPrepareThatIsOnlySlowGetsToFinish`.
