# Among forgers, the last pieces took a third of the time

**Showed.** With 300 forgers among 800 members and no hash, the last 15% of the pieces took 105 s on one machine. On 100 machines the last 1.5% took 28 s of 79. It was first put down to claims that arrived late.

**Found by.** A model, in a benchmark.

**Cause.** No claim was late. Some were never made. A member neither read nor signed if its quorum had the vote of a convict, which other members never fetch. And it left a piece unread if its four or five chosen neighbours had all read it.

**Fix.** A member signs in a convict's place once it is sure, and reads a piece that has no quorum however many neighbours offer it. See [short-quorums.md](../short-quorums.md).

**Test.** `sim.TestNoQuorumIsLeftShortAmongForgers`.
