# After a late seal, a member that had never started was excused

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md), which caused it.

**How it showed.** Of 70 members, 4 stayed for it in place of 32. When those crashed, it was stranded.

**Cause.** A peer that moved excused all but its partners, though nobody had finished, and the others took its word.

**Fix.** A peer that knows of no finisher excuses nobody. It passes on an excuse only for a member that it knows to have finished.

**Test.** `TestAPeerThatHasSeenNobodyFinishExcusesNobody` and `TestAPeerPassesOnAnExcuseOnlyForAMemberThatItSawFinish`.
