# Serving from memory where the disk sets the pace

## The problem
`line-rate` took 1.3 times the relay, and we had blamed the last pass. Sampling each peer five times a second, on 32 idle cores, gave these GB/s:

| | Received; read from the disk, before the pass | During it | The pass alone |
|---|---|---|---|
| The relay | 2.0; 0 | 1.7; 1.45 | 4.4 |
| mete | 1.7; 0.3 to 0.8 | 1.2; 2.0 | 4.1 to 5.0 |

A disk that writes 2.5 GB/s or reads 4.8 fits all of that. So the relay is bound by its disk, and mete lost by reading a third of what it served, though only a peer's own reads are asked for.

Unless they say otherwise, the new builds in this entry had [a record layer](record-layer.md) that was later taken out.

## Causes, and what each mend gained
Four peers, 1.4 GB, on four busy cores. The figure is the MiB that a peer read from its disk to serve about 1,000: the range over the peers of two runs, or of one sealed run in the last row. Each row adds to the one above.

| Change | Why | MiB |
|---|---|--:|
| None | | 264 to 871 |
| A slot is kept until every neighbour has had its piece. If none is free, the newest of the least awaited goes | Dropping the oldest gives a neighbour that trails by more than the cache no hit at all | 422 to 739 |
| Reads are paced by each neighbour's own backlog, and a neighbour that was ever near stays near | One list for all was emptied by any request for a late piece. And a link made behind full queues looked far, which turned the pacing off | 167 to 590 |
| Up to 80 MiB of slots, in place of 48 | Neighbours drift apart by 70 pieces, and a third of 48 slots hold pieces in passage | 36 to 74 |

A slot is first touched only when no used one will do.

Waiting for the slowest neighbour would end the drift. It was rejected on paper: a slow member would then never fall behind, and so never be seen to be slow.

## A disk of 125 MB/s
Each peer had ext4 on a FUSE file that allows 125 MB/s for reads and writes together. They took 800 MB from nginx on the loopback. Times are to the last exit, over one write and one read. Every copy matched `b3sum`.

| Peers | 3ef53098 | The first two changes | With 80 MiB | And the latest offers first |
|--:|---|---|---|---|
| 1 | 1.13 | | 1.05, 1.07, 1.11 | |
| 4 | 1.12 | 1.13, 1.18, 1.24 | 1.04 to 1.10, in five runs | does not apply |
| 9 | 1.32 | | 1.23 | 1.13, 1.14, 1.14 |

Beyond five peers pieces are passed on, and 45% of those served came from the disk. Now a peer with over six writes waiting asks first for what was offered last (`swarm/warm.go`), and 20% do.
That alone gained nothing (1.27, with 48 MiB and 600 MB). It works only if no link is asked for a cold piece while another has a warm one (1.23 there).

The price is memory: behind such a disk a peer of four peaks at 190 to 230 MiB, where it took 185 to 226. On a fast disk the peak fell, from about 185 MiB to 160.

**Tried and taken back.** Behind a slow disk a sync logs copies of vault reads that are still waiting, up to a quarter of a lone peer's data. Deferring that log whenever a read waits for the disk,
and starting no request while eight do, changed nothing that could be measured. Some of the runs above had them.

## Large fleets with mixed disks

On [144 machines](where-the-time-goes.md) about 70% of the pieces that were served came from the disk, because only a node with a busy disk of its own asked for warm ones.
A throttled disk that the read-back has filled makes each other read wait for its next refill, and a link's writer waits with it. So the fast nodes' downloads fell from 77 to 57 MB/s
once their neighbours began to read back. The slow disks read 1.3 copies, though their floor allows for one.

[A patch](performance/disk-model.patch) to 3e0a9b42 gives the simulator such disks, with 150 slots and a read-back, and has the switches that were tried. It matched the real run class by class, at 1.23 floors where the machines took 1.34.
These rows are single runs of 72 nodes and 1.5 GB, in floors at the median and at worst. The last column counts the copies that crossed between three regions.

| Rule | All | Fast | Slow disk | Crossed |
|---|--:|--:|--:|--:|
| As it was | 1.25, 1.63 | 1.25, 1.46 | 1.49, 1.63 | 2.45 |
| As it was, but a piece is read as soon as it is asked for | 1.20, 1.61 | 1.18, 1.61 | 1.46, 1.58 | 2.52 |
| All ask for warm pieces first, the oldest of those first | 1.24, 1.33 | 1.28, 1.30 | 1.28, 1.33 | 3.45 |
| The newest first | 1.21, 1.34 | 1.21, 1.24 | 1.30, 1.34 | 3.54 |
| Fresh pieces first, and then the rarest of the warm | 1.15, 1.46 | 1.15, 1.30 | 1.36, 1.46 | 2.70 |
| That, and a late disk is asked for nothing cold | 1.16, 1.36 | 1.14, 1.21 | 1.30, 1.36 | 2.69 |
| That, and it no longer calls itself thin, so its memory is used | 1.14, 1.20 | 1.15, 1.19 | 1.18, 1.20 | 2.67 |
| **As shipped** | 1.13, 1.16 | 1.13, 1.15 | 1.15, 1.16 | 2.91 |

The shipped rule takes the newest warm piece, and takes warm pieces before fresh ones from a busy disk. A disk counts as busy while over six writes wait for it, and until its read-back ends, so the core needs no word from the checker.
At full size, with 144 nodes and 3 GB, the model went from 1.26 and 1.56 floors to 1.09 and 1.17, and from 3.27 copies between regions to 3.32.

**What failed.** Where every disk is slow, leaving busy disks out of the count of a piece's holders made every piece look fresh, and took 1.60 floors in place of 1.28. The shipped rule takes 1.24 there.
Never asking a busy disk for a cold piece would stall such a fleet, so it is spared only while another neighbour has something cheaper.

On one machine with 32 cores, three runs each showed no change beyond the noise. They include the changes to the read-back in [the fourth question](where-the-time-goes.md#the-fourth-question).

| Seconds | Before | After |
|---|--:|--:|
| `line-rate` | 3.76, 4.38, 4.60 | 3.70, 3.70, 4.31 |
| `line-rate-dozen` | 8.58, 8.75, 8.90 | 8.62, 8.68, 9.27 |
| Nine agents on disks of 125 MB/s, a first copy of 500 MB | 9.07, 9.13, 9.62 | 9.22, 9.29, 9.31 |
| The same with 1% overwritten | 4.49, 4.53, 4.57 | 4.48, 4.50, 4.53 |

## Not done
The relay begins to read back after half a second, and mete when half of the data has come. An earlier start would use the disk's idle time, but would leave the oldest check older at `done`.

## A job beside mete
Two threads shared two cores and a real disk with one of two peers, which fetched 3 GB. Hashing a cached set of 500 MB, they kept 83% and 85% of their rate, and all of their cache. None of the copy was ever cached.
Reading the disk directly, they kept **75%**, in one run. mete does not lower its I/O priority.

## The rules in detail

In a fleet of up to 32, a share is a large part of the data. A member that read it first would leave
its neighbours' uplinks idle, so it spreads its reads over four fifths of the job. It waits only
while its neighbours have more to give.

Up to five members on fast, short links go **abreast**. They pull in the same order, and read about
16 MiB ahead of what the others have asked for, so that most pieces are served from memory.
