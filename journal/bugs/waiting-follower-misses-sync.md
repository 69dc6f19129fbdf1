# A waiting follower called its zone's members once a minute

**Found by** a model tester, on nodes that come and go.

**How it showed.** Two members ran for 5 s, and left eleven of twelve followers with no copy.

**Cause.** Refusals lengthened the back-off for each member.

**Fix.** A node with no source calls each second, with no back-off, and members stay for their first three. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestFollowersThatHaveWaitedForLongCatchAShortSync`, in internal/fleettest.
