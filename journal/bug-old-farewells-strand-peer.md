# A second run left at once, on its old farewells

**Showed.** Six peers were run again on an unchanged version, one of them reinstalled and 15 s late. The five exited within 6 s, and the
sixth waited for good.

**Found by.** An outside test of 0790001.

**Cause.** Farewells were taken up from the record, and were enough to leave on. Their signer could not take them back.

**Fix.** [The roll call](roll-call.md): a peer leaves only on each member's own word in this run.

**Cost.** See there. A member that is over ten minutes late on such a night is still left behind, since it cannot be told from one that has
left.

**Test.** `TestWhoIsWaitedFor` and `TestARestartedPeerLeavesOnlyIfTheOthersRefuse`. Both fail if a peer may leave on farewells alone. The
second replaces `TestARestartedPeerDoesNotLeaveWhileItDials`, which asked for the bug.
