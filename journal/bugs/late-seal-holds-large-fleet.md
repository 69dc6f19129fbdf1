# After a late seal, peers waited ten minutes for old partners that had left

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md), which caused it.

**How it showed.** Twenty members stayed on among forty of dea0d410, with no fault.

**Cause.** A partner that is kept only by a debt owes no call, but was given the ten minutes of one that does.

**Fix.** Once it has finished, 30 s of refusals end the wait, and no other partner is asked to stay for it.

**Test.** `TestAnOldPartnerThatHasFinishedAndRefusesIsGoneSoon`.
