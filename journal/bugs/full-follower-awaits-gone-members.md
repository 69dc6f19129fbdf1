# A follower with every piece waits for members that have left (open)

**Showed.** Peers could lie, there was no seal, and a web server sent `Repr-Digest` only with its reads. A follower that may not read the vault got every piece, and was then cut off until the members had finished and left. It waited without end, and gave no `waiting` event.

**Found by** a model tester.

**Cause.** Since [the mend of unchecked digests](read-digest-unchecked-among-liars.md), a follower that hears of such a digest needs the members' endorsement or the vault's own answer. If the vault denies it, `answerRumours` waits for the endorsement with no bound. The members do not stay for a follower that has been cut off.

**Left.** The follower cannot tell members that have finished from members whose copy failed the digest. So a bound on the wait would let it publish a damaged file. Members stay for such a follower while it is connected. `miss` in protocol/swarm gives it no time to call again, since it has every piece. That could change with no new message, but would only narrow the case. A whole mend [would change the wire](../protocol-11.md).
The follower finishes when the members run again with `--linger`.

**Test.** `TestAFollowerWithEveryPieceFinishesThoughItMissesTheFarewells` is expected to fail. It also shows the remedy.
