# After a release in mid-sync, the members left before their follower had noticed it

**Found by** a model tester, on the core under faults.

**How it showed.** The members' `get`s failed at once, were run again, and had left four seconds later. The follower failed after 13 s, was run again, and waited for ever.

**Cause.** A follower reads nothing, and asks the vault only once it has stalled. The members turned its calls away, and did not stay for it.

**Fix.** A node that a follower calls in its first three seconds, about another release of the same dataset, stays until its own job is 30 s old. Having the follower ask the vault sooner
would have cost requests whenever it met a stranger, and still raced a stay of three seconds.

**Cost.** A follower with wrong flags stretches a shorter run to 30 s. A longer run exits as before.

**A second fix.** A release that added or removed files looked like other data, for which [nobody may stay](next-dataset-strands-join-node.md).
So a greeting now ends with a hash of the URL and the selection. That replaced the comparison of files' names.

**A third fix.** A follower that read another mirror was known only if `--dataset` named the data. With a roster the hash now leaves out the host. The harm of staying for other data was to
strand the node of `--join`, and a roster's members wait for each other.

**Test.** `TestMembersStayForAFollowerThatHasYetToNoticeARelease` in internal/fleettest, and its twins with a new file and another mirror. All failed before.
