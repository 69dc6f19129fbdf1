# A stopped run disarmed the guard against cut lists

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** A `get` with a narrow selection was stopped. The next `get` met a list of checksums that was cut
short, and deleted files that the vault still served.

**Cause.** The guard compared the list with the last job, and not with the published copy.

**Fix.** It goes by every job back to the last that finished ([rule 1](../whole-releases.md)).

**Test.** `TestAStoppedRunDoesNotDisarmTheGuardAgainstCutLists` in internal/fleettest.
