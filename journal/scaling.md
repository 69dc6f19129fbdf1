# What grows with the fleet

Measured in the simulator, on quiet nights in three regions with β = 3/8, one seed each. Figures are means
for one peer, over the whole night and its farewells. Memory is the core's live heap alone: no store, buffers or TLS.
Bytes are messages without their framing or TLS.

    go test ./internal/sim -v -run Scale -scale 'quorum 300 2400'

| Rule | Peers | Control, kB | of which claims | offers of notes | gossip | Signature checks | Core, kB |
|---|---|---|---|---|---|---|---|
| crash | 100 | 66 | 0 | 19 | 10 | 99 | 148 |
| crash | 300 | 176 | 0 | 55 | 26 | 299 | 411 |
| crash | 1,000 | 564 | 0 | 178 | 81 | 999 | 1,211 |
| checksum | 100 | 234 | 74 | 100 | 13 | 693 | 423 |
| checksum | 300 | 681 | 226 | 297 | 34 | 2,093 | 1,191 |
| checksum | 1,000 | 2,009 | 679 | 830 | 104 | 5,994 | 3,508 |
| quorum | 100 | 488 | 280 | 147 | 10 | 1,576 | 857 |
| quorum | 300 | 1,376 | 837 | 374 | 27 | 3,887 | 2,201 |
| quorum | 1,000 | 3,766 | 2,465 | 862 | 83 | 6,993 | 5,738 |
| checksum | 10,000 | 316 | 57 | 34 | 207 | 499 | 3,465 |

The rows are from commit 31f5332, but for the last two, which are from ac38dc6 and 362527f. No peer received more than
1.25 times the mean. Everything is linear in the fleet: about 0.6, 2 and 4 kB of control for each other peer. The
seal rule signs nothing, and was not measured apart from the crash rule.

**What was scaled down.** Pieces are 64 bytes, 8 to a peer, and a night lasts 15 to 20 s. A real night has more pieces
and lasts longer, so it has more claims, more batches and more gossip; with large pieces it also asks for fewer at a time.
The row for 10,000 is much smaller still: 500 pieces, so that only 500 peers sign, and it ends at 2 s, before the farewells.
That took over 20 GB and 9 minutes, since each of 10,000 cores keeps a table of 10,000. It shows that the mesh forms and delivers at that
size, and what the tables and gossip cost. It does not show the cost of claims.

## One core at the true size

So claims were measured on a single core, restarted with a whole quiet night's claims on disk (a dozen batches for each peer), and then run
alone for a minute. It has no links. Times are from a busy machine.

    go test ./internal/sim -v -run TrueSize -true-size 'quorum 10000 1000'

| Peers, data | Rule | Pieces | Claims | Core, MB | Start | Longest tick |
|---|---|---|---|---|---|---|
| 800, 40 GB | crash | 64,517 | 0 | 4 | 8 ms | 5 ms |
| 800, 40 GB | checksum | 64,517 | 64,517 | 13 | 140 ms | 29 ms |
| 800, 40 GB | quorum | 64,517 | 2.1 million | 33 | 0.9 s | 125 ms |
| 10,000, 1 TB | crash | 319,489 | 0 | 23 | 47 ms | 32 ms |
| 10,000, 1 TB | checksum | 319,489 | 319,489 | 76 | 0.9 s | 176 ms |
| 10,000, 1 TB | quorum | 119,190 | 4.1 million | 99 | 3.3 s | 385 ms |

The quorum rule first took 3.1 s and 7.4 s to start, over half of it in asking after every claim whether its piece was settled.
A restart now asks once for each piece.

That table is of the first core. Since then steps have been [cut short](short-steps.md), and one core has played whole nights
with links, for 10,000 peers and 1 TB. These are single runs with `-night 5m`, on a busy machine, at `b8ecc3b`, and `a53032b` for the checksum rule.
A night has 0.6 to 1.2 million steps. The first, before there is any link, takes 50 to 180 ms and is left out.

| Rule | Core, MiB | Longest step, ms: quiet, bad | Steps over 2 ms |
|---|--:|---|---|
| crash | 42 | 5.0, 7.0 | 100, 602 |
| seal | 58 | 5.7, 8.2 | 115, 757 |
| checksum | 85 | 6.4, **10.9** | 131, 905 |
| quorum | 52 | 5.3, 6.7 | 8, 57 |

Memory is the live heap at the end. The node's buffers and the store come on top, and no real process has run with such a roster.

## What breaks first on the way to 10,000 peers and 1 TB

None of this was run; it is read from the figures above and from the code.

1. **The list of notes.** Every peer checks every batch, and a night has 6 to 16 for each peer, more if it is long. From about 5,000
   peers on there can be more than the 65,536 offers that a link may have waiting. A peer that comes late then drops some, and
   gets them only after it has stalled and made a new link. Offers need flow control, or to be summarised by signer. Summaries would also
   remove up to 40% of the control bytes, which are each note's name repeated on every link.
2. **The survey** walked every piece with the core locked, for up to 0.4 s. It now goes in slices.
3. **Restarts.** A restart hashes all that it holds before it says done, which for 1 TB is many minutes.
4. **Memory.** 99 MB of live heap is about twice that under Go's collector, before buffers for pieces of 8 MB. That passes 256 MiB.
5. **Gossip** is 4 bytes a second for each peer in the fleet: 40 kB/s at 10,000. That is small on any link that can carry 1 TB in a night.

Signature checks are not the limit: 120,000 are 6 s of one core.
