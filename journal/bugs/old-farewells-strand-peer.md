# A second run left at once, on its old farewells

**Showed.** Six peers were run again on an unchanged version, one of them reinstalled and 15 s late. The five exited within 6 s, and the
sixth waited for good.

**Found by.** An outside test of 0790001.

**Cause.** Farewells were taken up from the record, and were enough to leave on. Their signer could not take them back.

**Fix.** [The roll call](../roll-call.md): a peer leaves only on each member's own word in this run.

**Cost.** See there.

**A limit.** A member that is over ten minutes late on such a night is still left behind, or 30 s if most are. Its port refuses every call, as does that of one that has finished and left.
Whatever waits for the first waits for the second for ever, and so a peer that is run again alone would never exit. `TestARerunStaysForAReinstalledMemberThatIsAnHourLate` is expected to fail.

**Tried.** To wait without end for a member that has not been heard from in this run. The late one is then served. But a rerun that leaves out one member, or beside one that has been switched off, never exits:
two cases of `TestWhoIsWaitedFor` hung. Up to the moment when the late one starts, the others see the same in both nights, so any limit only moves the hour. `--linger` lets the operator choose it.

**Test.** `TestWhoIsWaitedFor` and `TestARestartedPeerLeavesOnlyIfTheOthersRefuse`. Both fail if a peer may leave on farewells alone. The
second replaces `TestARestartedPeerDoesNotLeaveWhileItDials`, which asked for the bug.

**Since then.** [Partners](../partners.md) keep both clocks, so the case under "Left" stands. It is a safe stop: the peer names `--overdraft`, and `--overdraft all` can be given beforehand.
