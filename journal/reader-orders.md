# Reader orders without tables

**Problem.** Every peer needs the readers of any piece, sometimes hundreds deep. Storing them is out of the
question: 64,000 pieces by 360 ranks is 46 MB of two-byte entries. Each order must be exactly uniform, because the
quorum's risk is computed from that, and load must be even, because the bill is judged by the worst peer.

**Shape.** A draw permutes a stripe of k pieces over the k peers, and a piece's order is its successive draws
less the repeats. Each draw ends with a uniform rotation from a ChaCha8 stream, so uniformity for one piece
doesn't depend on the quality of the rest. The rest only has to keep the pieces of a stripe unrelated.

To judge that, take two pieces of a stripe at k = 200 and count the distances between their first readers
over 20,000 stripes. χ² should be near 199, and the test's limit is 299.

| Permutation | ns a step, k = 1,000 | Bytes a draw | Worst χ² |
|---|---|---|---|
| Four-round Feistel on a √k grid, cycle walking | 40 | 16 | 731 |
| Cut, stored shuffle, cut | not timed | 4 | 23,787 |
| The same with two shuffles | not timed | 6 | 329 |
| **Three shuffles** | 14 | 8 | under 299 |

The Feistel network was the plan, and was expected to take 20 ns. It took twice that, and failed the test. More
rounds would have been slower still. Three stored shuffles take 6 bytes a peer for the whole job.

**Evenness.** Skipping repeats costs a little of it. The worst peer over 20 seeds, in n/k, on a quiet night:

| Peers, pieces | Readers a piece | Least | Median | Most |
|---|---|---|---|---|
| 200, 1,600 | 26 | 27.1 | 27.5 | 27.9 |
| 800, 3,200 | 29 | 30.0 | 30.3 | 30.8 |
| 800, 6,400 | 30 | 30.9 | 31.0 | 31.1 |

**Limit.** Walking an order to its very end takes about k ln k draws, whose keys stay cached: some 60 to 90 KB
a stripe at k = 1,000, by that formula. No rule needs more than 2f+1 ranks.
