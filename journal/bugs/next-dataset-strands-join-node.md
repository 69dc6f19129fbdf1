# A node was held by its peers' next `get`, and then missed that dataset

**Found by** a model tester, on the fixes to leaving. No release has it.

**How it showed.** Each node fetched four small datasets in turn. Calls about the second kept one node in the first for 30 s, and the rest had then gone.

**Cause.** The first fix of [release-leaves-running-follower](release-leaves-running-follower.md) stayed for a caller with any other job.

**Fix.** The caller must have the same URL, selection and `--dataset`, and call in the job's first three seconds. A later one may be on a newer release.

At first it had to name the same files. A model tester found that any two sealed single files do, and so does one path under two names of `--dataset` (sealed-files-strand-join-node).

**Test.** `TestAFollowerThatWantsOtherDataHoldsNobody` and `TestAFollowerThatWantsAnotherSingleFileHoldsNobody` in internal/fleettest, which failed before.
