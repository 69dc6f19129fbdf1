# Thirty datasets, and one budget for memory

[The design page](../docs/design/scheduling.md#several-datasets-in-one-agent) says how it works. All figures are from three cores of a machine that others kept busy.

## Turns

**Problem.** Six agents with 30 datasets, on links of 24 Mbit/s, took 1.43 times as long as with one dataset of the same files. The first dataset came after 19.0 s of 23.9.

[An earlier entry](several-datasets.md) refused a queue, since agents in different orders would look crashed to each other. The notification that an agent
sends when it begins answers that: whoever gets it begins too. So the queue sits before a sync begins, and neither the core nor the swarm knows of it.
One flow controller for all jobs would order them more finely. It was not built, since it needs one connection for each pair of hosts and a new framing.

With turns the same check took 1.08 times as long, and the first dataset came after 3.6 s of 18.0. Each figure is of one run.

## Rest

Each finished job kept about eight links, with heartbeats, and ticked ten times a second. Slower heartbeats were passed over, since every timeout and the gossip of who is alive go by them.
Each link has one end that dialled it, so that end can drop it with no agreement.

| One of six idle agents with 30 datasets, one run each | Processor | Traffic | Descriptors | Memory |
|---|--:|--:|--:|--:|
| Before, 15 s after the sync | 9.8% | 30 kB/s | 770 | 105 MiB |
| At rest, 150 s after | 2.4% | 7.4 kB/s | 114 | 53 MiB |

Idle connections to the vault close after 50 s anyway, and were 466 of the first row's descriptors. One dataset had cost 0.6% and 1.1 kB/s, so the goal is missed.
What is left is spread over each dataset's checks of the vault, of its link `current` and of its disk, and over the call that it makes each minute.

## Memory

**Problem.** Three peers with 300 MB peaked at 256 to 259 MiB. The guess was that five buffers had added up. A profile showed only 50 to 60 MiB of live heap in the worst case that
was found: 400 MB to ext4, with liars declared, chunks of 1 MB and every read made twice. The rest was the 80 MiB cache, and garbage, which was allowed all that the promise left.

| Three peers, two runs each | Peak MiB before | After | Seconds before | After |
|---|--:|--:|--:|--:|
| That case | 237 to 256 | 227 to 236 | 2.9, 2.7 | 2.9, 3.7 |
| 400 MB, crashes only | 142 to 164 | 129 to 165 | 1.3, 1.4 | 1.4, 1.3 |

The margin of 24 MiB is what gains there. The shared pool and the shrinking cache are for several large jobs at once and for long lists, and were not measured by themselves.
Both builds had a heap sampler. Nothing was run at the line rate of a quiet machine.

## An agent's rise over 400 releases

It is no leak. The live heap grew by 7 MiB between releases 50 and 300, mostly in buffers that were in use. The default `--keep` holds a day's versions, and each sync reads the records of all of them.
At 275 versions that made 230 MB of garbage for each release, and the collector lets a busy small heap grow. Small notes no longer get a buffer of 16 KiB, and decompressors are reused.

The same run found that pruning compared each pair of versions from the disk. The switch came 1.8 s after done with 55 versions, and the first 50 releases took 54 s. With each record read once
they took 26 s, and 400 took 382 s. A sync still takes time in proportion to the versions that are kept.

## Many files

Nothing was changed for these. They come from `bench/many-files.sh` with files of about 100 bytes, one run each, on a machine with a load above 100. A million did not fit.

| Files and peers | Night | a45b5564 | Now |
|---|---|--:|--:|
| 400,000, two peers; the new build had a heap sampler | First | 241 MiB, 119 processor s | 246 MiB, 154 s |
| | 1% changed | 249 MiB, 106 s | 255 MiB, 134 s |
| 500,000, one peer | First | 241 MiB, 126 s | 242 MiB, 138 s |
| | 1% changed | cut off; 258 to 276 MiB in its documents | 291 MiB, 113 s |

So the night with changes is higher than the release's, and the goal is missed. In a profile of 400,000 files, the list and its strings had 76 of 126 MiB.
The importer's arrivals, the journal's records (held twice, in `history.apply` and `ExpectRecords`) and the index of facts had about 6.5 MiB each. Those are the next to cut.

## The rules in detail

### Turns

Syncs that all run at once each take the link for their own, and they all end late. So a dataset that has found a new version waits
for its turn before it begins. It serves its last version meanwhile. The order is by `priority`, highest first, and then by name.

A dataset begins when the syncs under way have less left than the link carries in 1.5 s, at the best rate of the last minute or so. So
several small datasets overlap, and large ones follow each other. These never hold a dataset up:

- A sync of a lower priority.
- A sync that has over 16 times as much left as the dataset has in all.
- A sync that has fetched nothing for 1.5 s. While the link is half idle, each of those lets one more dataset begin.

A sync may also be slow because of its own vault. So after 10 s with no new sync, one more begins. That wait doubles each time, unless
the new sync raises the rate by a quarter.

A node that waited while its peers went on would look dead to them, and they would read its share. So a dataset begins at once when
another node [says that it has begun](looking.md#the-rules-in-detail). A slow node therefore runs more datasets at once than a fast one.
A version that is on the disk already, in whole or in part, never waits.

The order only advises. It has no bearing on what is verified, or on the ceiling on reads.

### One budget for memory

The large buffers of all jobs share one budget, so that the process keeps to [256 MiB](many-files-memory.md#the-rules-in-detail). Each job also takes about 1.5 MiB for its links and tables.

| Use | Limit | When memory is short |
|---|---|---|
| Buffers for pieces from the vault and from peers, and for reading ahead of hashes | 100 MiB for all jobs, which is what one takes at line rate | A job keeps two buffers of each kind. It makes fewer requests to the vault, and receives further pieces by way of the disk |
| The caches of pieces for [direct I/O](../docs/design/storage.md#the-last-pass) | 80 MiB for each job | They shrink to what the live heap leaves, with 24 MiB to spare |
| Garbage | What is left, with the same margin | The collector runs more often |

The live heap is measured after each collection, so the caches also give way to lists of files, deltas and links. A job whose
pieces have over 1.8 MiB may take more for pieces from peers, up to 160 MiB for a dataset of terabytes.

### Rest

An agent serves each finished job until the next version. Once no neighbour has wanted anything for two minutes, a member hangs up the
links that it has dialled, and its job then wakes only every 5 s. It still takes every call, and a neighbour that lacks pieces wakes it at once.
It calls one other member each minute, in case that one cannot dial out. So `mete status` shows an idle fleet with no links.
Nodes with no roster do not rest, because their heartbeats keep the seats.
