# Clones of a waiting node's disk never finished

**Found by** a model tester, on nodes that come and go.

**How it showed.** Sixteen holders, of which fourteen were clones, stood at a quarter of the data.

**Cause.** Each clone began with the original's picks and its credit spent. The halving rule needs independent picks.

**Fix.** Picks have a random name on record. A stalled node that is answered by a process with its own name records a new one, and gets a new node's credit and picks. So a clone, or its original, may have a second ceiling. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestClonesOfAWaitingNodesDiskFinish`, which also shows that a restart brings no picks, in internal/fleettest.
