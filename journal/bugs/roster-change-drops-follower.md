# Members that moved to a new roster forgot their follower

**Found by** a model tester, on nodes that come and go.

**How it showed.** The members served a new member and left, two seconds after the move.

**Cause.** Only unfinished members were carried into the new job.

**Fix.** `leave.Debts` also says whether followers were fetching, and the node then stays 30 s for them. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** The `follower/new roster` rows of `TestNobodyIsLeftBehind`, in internal/fleettest.
