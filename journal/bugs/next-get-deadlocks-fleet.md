# A fleet that ran two `get`s in turn deadlocked if one member was late

**Found by** a model tester, on leaving.

**How it showed.** Of 36 members, one was 45 s late for the first dataset. Those that were not its partners went on to the second, and nobody ever got that.

**Cause.** Their polls about the second were taken for a new need of the first. So their partners stayed in the first for them, while they waited in the second.

**Fix.** Only a poll about this job shows a need.

**Test.** `TestAPollAboutOtherDataShowsNoNeed` in internal/protocol, which failed before.
