# A `get` that had moved to a later job found its output damaged, and exited with 0

**Found by** a model tester, on the fixes to leaving.

**How it showed.** After a new roster, the scrub found rot in a finished output. The disk had no room for the repair, or the `get` was stopped first. Its status was 0.

**Cause.** Damage in a later job used to be that of a private copy, and was judged only at that job's next `done`. Since [that job reads the output itself](tight-disk-strands-new-member.md), the damage is the output's.

**Fix.** A later job that ends in mid-repair fails the `get`, as the first job does.

**Left.** A later job never writes to the output, so the repair waits for the next run.

**Test.** `TestAGetThatFindsItsOutputDamagedInALaterJobFailsIfItIsStopped` in internal/fleettest, which failed before.

**Mended in full.** Once a later job has found the output intact, damage that it finds afterwards is repaired: the file that the second copy has fetched again is checked against the output's own record, and published there as any repair is.
What an analysis changed before that job began is still left alone, and the `get` exits with 1. `TestAGetRepairsItsOutputWhileItServesALaterJob` now passes.
