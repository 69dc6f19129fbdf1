# `status --wait` took a follower behind NAT to have left

**Found by** a model tester, on the operator's tools.

**How it showed.** A follower in a container with no published port was still fetching, and `--wait` exited with 0. dea0d410 has it too.

**Cause.** The address that members saw refused calls, and a refusal meant that the follower had left.

**Fix.** A node calls a new follower back at its introduction. After two refusals it marks the address in its list, and `mete status` then counts that follower as silent.

A model tester found that such a follower then failed every wait for an hour after it had exited (left-nat-follower-fails-wait). It is now told that it cannot be called, and says when it exits.

**Cost.** Four more handshakes for each follower. One that cannot be called is never seen to be done, so a wait needs `--tolerate` while it runs, and for an hour if it is killed. It takes up to a second longer to exit.

**Still open** for one that is killed (killed-nat-follower-fails-wait), which this fix brought. Members cannot tell it from one that is paused.
A model tester found the same after an orderly exit, if a member is restarting just then (missed-goodbye-fails-wait). dea0d410 has neither.
A mark that lapsed minutes after the last introduction would shorten both, but pass a follower that is paused for longer. That was not built.
`TestWaitForgetsAFollowerBehindNATThatWentWithoutAWord` loses the goodbye in a partition, stands for both, and is expected to fail.

A model tester found that the goodbye can also be missed. It is sent only once, so a member that is down or paused keeps the mark (missed-goodbye-fails-wait, which that test marks too).
And a `get` names only its job. Once agents with several datasets have left that job, the goodbye reaches their first dataset (goodbye-misses-other-dataset).
`TestWaitForgetsAFollowerBehindNATThatLeavesAnOldJobOfTheSecondDataset` is expected to fail. A rekey just before the exit did the same on real processes, but not in the one fleet test that we tried.
No mend was tried. The mark could lapse a few minutes after the last introduction.

**Limits.** The mark comes about a second after the follower starts. A firewall that refuses only the operator's machine looks as before; that was not tried.

**Test.** `TestWaitPassesNoFollowerWhosePortHasAlwaysRefused` and `TestWaitForgetsAFollowerBehindNATOnceThatHasExited` in internal/fleettest, which failed before.
