# Two datasets each took half of the free disk, and neither finished

**Found by** a model tester, on catalogues of models.

**How it showed.** With room for 1.4 copies, two releases that came together both failed with "the disk is full", for good.

**Cause.** All datasets began at once. Each reserved its files one by one, and kept them after it had failed.

**Fix.** The agents of one process share an account for each disk (`agent/room.go`). A sync begins only when all of it fits beside what the running syncs still need.
Its need is an upper bound: the whole copy, less the files that it may link and the blocks that it already has. So a sync that does not fit by that bound still runs
when no other is running. It is checked again once it has inherited, and fails then if it cannot fit, before it has read anything.

**The order.** Two nodes that begin different datasets can leave both short of members. Order by name does not prevent that, since a node that saw only `b` has begun it
by the time that `a` is published. So the order is that of the newest time in each release, and on a tight disk a sync first has the other datasets look at their vaults,
for ten seconds at most. Taking the room back from a running sync was rejected, as that would drop saved chunks.

**Room that comes late.** A trial with four nodes showed that a pruned version's room is not free at once: a job keeps its delta bases open for a minute after it is done.
The next dataset then failed, and its nodes' retries fell out of step. It now waits for that minute if it does not fit. Closing the bases early would be quicker, and is not built.

**Limits.** Separate processes share no account. Nodes can still disagree if a release's times are older than its publication. A jam that exists already, with more saved
than the disk can finish, clears only if `--keep` has an age and there are old versions to give up, or if the operator frees room.

**Tests.** `agent-room.txtar`.
