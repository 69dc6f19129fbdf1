# One follower with an old roster kept finished members for ever

**Found by** a model tester, on the fixes to leaving. No release has it.

**How it showed.** A member was added in mid-sync, and one follower never got the new roster. The members that had moved never exited, and did not say why.

**Cause.** The first fix of [vault-outage-strands-holder](vault-outage-strands-holder.md) stayed for each call about the old job, with no bound under `--faults crash`.

**Fix.** Such calls count for ten minutes after the move, and `waiting` names the cause.

**Test.** `TestAFollowerThatNeverGetsTheNewRosterHoldsNobodyForLong` in internal/fleettest, which failed before.
