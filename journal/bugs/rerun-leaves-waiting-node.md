# Nodes that had their copies left before a waiting node could call

**Found by** a model tester, on nodes that come and go.

**How it showed.** With no roster, a new node was left with no copy on nine nights of ten.

**Cause.** Only members of a roster had a least stay.

**Fix.** Nodes with no roster have it too, so such a run takes three seconds at least. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestNodesThatHaveTheirCopiesStayForOneThatWaits`, in internal/fleettest.
