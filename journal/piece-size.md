# Piece size

Small pieces scatter a dead peer's work evenly. Each also costs a request, an offer on every link, a write, a read and a journal entry, and under the quorum rule a quorum of claims.
So `job.pieceChunks` aims at 32 pieces a peer, or 8 under a quorum, keeps to 2 KB or more while that leaves 8, and passes 256 KB only to stay near 65,536 pieces.
Since then the least has become [3 KiB before rounding](slower-thousand.md), and pieces grow to [1 MB](line-rate.md) where each peer would have over a thousand.

**These numbers were reasoned, and no other sizes were raced against them.** What was measured is what they cost (one run each, with the beat and three rings):

| Scenario | Piece | Pieces a peer | Processor seconds per GB | Worst peer's reads, shares |
|---|---|---|---|---|
| `slow-looks-dead` (30% gone) | 2.5 KB | 20 | 31 | 1.12 |
| `quiet` | 16 KB | 31 | 9.8 | 0.72 |
| `four-million-chunks` | 250 KB | 32 | 7.4 | 0.70 |
| `fast-links` | 270 KB | 926 | 4.8 | 0.70 |

The links' speeds differ too, from 4 Mbit/s to 2 Gbit/s, so the column is not the effect of size alone.

When `thousand` ran out of processor time, the plan was to double its 2.5 KB pieces, at the price of a less even takeover. The profile blamed waking up rather than pieces, and
[the beat](processor-cost.md) cut the cost by more than half with pieces as they were, so the plan was dropped.
