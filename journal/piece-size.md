# Piece size

Small pieces scatter a dead peer's work evenly. Each also costs a request, an offer on every link, a write, a read and a journal entry, and under the quorum rule a quorum of claims.
So `job.pieceChunks` aims at 32 pieces a peer, or 8 under a quorum, keeps to 2 KB or more while that leaves 8, and passes 256 KB only to stay near 65,536 pieces.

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

## Pieces of 1 MB

The outside checks' prototype went from 13.3 s and 6.8 processor seconds per GB to 10.3 s and 5.7 with only this change, for four peers and 4.2 GB on ext4.
So `dataset.LargestPiece` now passes 256 KB, up to about 1 MB, while each peer still gets a hundred pieces. Seals follow the same rule. It was not measured alone again.
