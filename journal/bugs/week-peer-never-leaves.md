# A slow answer to the roll cost ten minutes

**Showed.** Once in 80 weeks of the audit, at a load of 350 on 32 cores, one peer of 12 was still running 160 s after the others. Its copy was exact.

**Found by.** The audit (P31).

**Cause.** A call had 4 s in all, for the dial, the handshake and the answer. If they ran out once the caller's word was sent, it hung up. The host had all it needed, and left.
The caller lacked that one word, and so began the ten minutes' wait for a member that refuses. The others had given theirs, and are not counted as gone before that.

The record has no calls in it, so this is inferred. On that night the others left 10.5 to 14.5 s after the last `done`, where under 7 s was usual, so calls were as slow as their limit.
Four real peers, one of them answering 2.5 s late, end the same way: three left after 10 s, and the fourth after 613. With the fix all had left after 11.

**Fix.** Once its word is out, a caller waits at least 30 s for the answer. Not for a convict's, which is excused if it is silent.

**Cost.** A member that picks up and says nothing holds one of the eight calls for 30 s from the first. It used to take three calls to come to that.

**Left.** An answer that is lost all the same, or later than that, still costs the ten minutes. That is the known issue lost-answer-delays-exit. On another night the member has lost its disk,
is killed before it can say so, and is restarting. The caller sees the same on both, and may be the last that can serve it. An acknowledgement would only move the doubt to the host, since some message
must be the last. Only a shorter wait would help, and that would leave such a member behind sooner.
A peer that is restarted in mid-roll loses the answers that it had, with the same result: of five real peers, one exited after 606 s.

**Test.** `TestASlowAnswerToTheRollIsNotLost`. `TestALostAnswerToTheRollCostsLittle` is expected to fail.

**Since then.** Mended by [partners](../partners.md): a lost last answer, or a restart while the others leave, costs 30 s. `TestAFinishedPartnerHoldsAPeerOnlyForAWhile` and `TestAPeerThatIsRestartedWhileTheOthersLeaveFollowsSoon` hold that.
