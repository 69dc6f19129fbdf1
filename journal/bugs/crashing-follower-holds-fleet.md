# A follower that kept failing kept the members from exiting

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md), which caused it.

**How it showed.** A follower with a full disk was restarted every ten seconds. Finished members were still running after 190 s.

**Cause.** Each broken link began the 31 s anew.

**Fix.** A node with a whole copy grants them three times to each machine. After that it stays only the two seconds in which a live follower calls back.

**Test.** `TestAFollowerThatKeepsDyingHoldsNobodyForLong` in internal/fleettest.
