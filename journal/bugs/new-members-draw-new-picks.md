# Each new `--members` let a node that was cut off read more

**Found by** a model tester of nodes that come and go, as a lead.

**How it showed.** Two nodes waited for a fleet of 20, and had read 360 chunks of 3,000 each. Five restarts with other numbers cost each 596 more.

**Cause.** `--members` is part of the job, and a new job has new picks. The guard against that for a new roster or seed left out fleets with seats.

**Fix.** It now covers them: a node that has spent its credit under other orders reads its picks only once it has reached enough members. That removes a special case.

**Test.** `TestNewMembersGiveNodesThatAreCutOffNoNewPicks` in internal/fleettest, which failed before.
