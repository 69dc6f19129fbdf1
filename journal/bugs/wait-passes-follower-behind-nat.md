# `status --wait` took a follower behind NAT to have left

**Found by** a model tester, on the operator's tools.

**How it showed.** A follower in a container with no published port was still fetching, and `--wait` exited with 0. dea0d410 has it too.

**Cause.** The address that members saw refused calls, and a refusal meant that the follower had left.

**First fix.** A node called a new follower back at its introduction. After two refusals it marked the address in its list, and `mete status` counted that follower as silent.
Such a follower then failed every wait for an hour after it had exited (left-nat-follower-fails-wait), so it was made to say goodbye.

That goodbye was a second call, and it was lost in four ways: the follower was killed (killed-nat-follower-fails-wait), the network or a member was down just then
(missed-goodbye-fails-wait), the call named a job that the agents had left (goodbye-misses-other-dataset), or a member had been rekeyed.

**Second fix.** The follower keeps its introduction open, as a tether (`mesh/tether.go`). The kernel closes that however the process ends, sends the close again after a partition,
and keeps it open through a pause. That replaces the goodbye and the count of refusals. A member whose tether broke otherwise says that it does not know, and others that saw the close outweigh it if they are more than may lie.
A mark that lapsed a few minutes after the last introduction was weighed. It would have passed a follower that is paused for longer.

**Cost.** One idle connection for each such follower at each of four nodes, up to 2,048 in a process. A running one is never seen to be done, so a wait needs `--tolerate` meanwhile.
Passing the question back over the tether would end that, and was not built.

**Limit.** If no more members than may lie held a tether at the moment of the exit, and another had lost its own, nothing tells the follower from one that is paused. It then counts for an hour (missed-goodbye-fails-wait).
A middlebox that resets a tether makes a running follower look gone until its next call, a round trip later, as a restart does for a node that can be called.

**Tests.** Those named `TestWait…BehindNAT…` in internal/fleettest, and `TestWaitPassesNoFollowerWhosePortHasAlwaysRefused`.
