# A late member left a paused one that was staying for it

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md), which caused it.

**How it showed.** After `mete fleet add`, a finished member was paused for 45 s, and never exited.

**Cause.** The late member was told that the paused one was excused, gave it 30 s, and left.

**Fix.** A member that has been heard in this job is not named. An excuse that is passed on holds only while the port refuses, and never for silence.

**Test.** `TestAnExcuseThatIsPassedOnHoldsOnlyForAMemberThatRefuses`.
