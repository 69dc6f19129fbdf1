# Second nights at their true size

5 January 2027. A moved piece is looked for where its neighbours went, last night's copy is read past the page cache, and a
finished peer keeps making recipes while anyone needs them. This stands. [docs/recipes.md](../docs/recipes.md) has the figures.

## The problem

Recipes had only been timed on 240 MB, in memory. The goal is a tenth of a whole copy's time at 200 Mbit/s, so a peer must rebuild
250 MB a second. We tried 18 real machines of two cores and 8 GB, in three regions 70 to 200 ms apart, with a 10 GB file of which 1% was
inserted in a thousand places. A whole copy takes 400 s there, a share 22 s, and `dd` copies the file in 7 to 16.

| | Peers were done after | Each received | Processor |
|---|--:|--:|--:|
| As it was (73b88ec) | 75 to 92 s | 540 to 690 MB | 55 to 65 s |
| Search near the neighbours; no beat for recipes (0b8c2b4) | 45 to 65 s | 95 MB | 41 to 53 s |
| The base read directly (cb5ce5d) | 24 to 31 s; again, 24 to 33 | 95 MB | 15 to 29 s |
| Between those two runs, through the page cache, changing the file back | 36 to 58 s | 95 MB | 35 to 53 s |

The last two rows are one program, with that one line switched; it also had an hour of other changes.

## What was wrong

**The index took half a minute on a cold disk,** and meanwhile every moved piece went raw. It was 262,000 small reads on each peer.
But a piece has nearly always moved as far as its neighbours, and each recipe that passes says how far that is. So the base is now
sampled only around a miss, and in full only if more than one piece in 64 is missed. The cost is that a small stretch that has moved
very far may go raw. The real data of `bench/recipes.sh` lost nothing: the FASTA with a genome removed went from 0.03% to 0.04%, and the other strain from 15% to 11%.

**The beat took a link of recipes for a slow one,** and read it ten or twenty times a second, for three pieces each time. A recipe now counts
as its piece. This and the search went in together, so their parts of the gain are not known.

**The page cache doubled the processor time,** all of it in the kernel. It also pushed out the cache of whatever else runs there. A stretch
that is not cached already is now read directly. That needs Linux 6.5, for the call that tells.

**A peer that finished before anyone asked sent everything raw:** 4 GB for 40 MB. It had never opened its base, and publishing had removed it.
By reading the code we also saw that one that was a minute ahead would close its base, and that long recipes would push the short ones off its shelf.

**The peak rate outlived the recipes.** After a changed file, a rebuilt one came at 1 MB/s while the peer remembered 30. By that mark a sound uplink
looks thin, and the job nearly over. Sixteen peers at 8 Mbit/s, 75 MB shifted and 25 MB new, six runs each side by side on a busy machine:

| | Worst peer's reads, in shares | Time |
|---|---|---|
| Before | 0.75, 0.77, 0.81, 0.84, 0.86, 0.91 | 34 to 46 s |
| The peak falls with the recipes | 0.72 five times, and 0.75 | 33 to 35 s |
| The 25 MB alone, three runs | 0.72 | 26 to 27 s |

The first guess was to mend only the estimate of the time left. That gave 0.76 and 0.81.

## Random nights

A script changed, renamed, swapped and cut files for night after night, among three to five real peers. It changed the rule and the roster, damaged
their copies, and killed them. No copy was ever wrong, in over a thousand nights. But two kinds of night did not end, both under a seal:

- **A peer that had lost a file got one piece a second.** Where peers may lie, takers are rationed by what the giver has been fed, which on a quiet night is
  nothing. A finished peer that was fed too little to tell now has no ration.
- **A peer stood at 100% for ever, and after a restart too.** It had been killed between writing a piece and recording it, and last night's copy of that piece was damaged.
  So the core's load found the right bytes, of which the store knew nothing. Bytes with no record no longer load.

## At 40 GB, and on XFS

With two peers, the one on a disk took 93 s and 102 MiB. The one on tmpfs peaked at 598 MiB on the first night and 334 on the second, as its requests
for huge pages each mapped 64 MB and ran side by side. They now take turns. We ran only the first 9% of that night again, which took 182 MiB.

On XFS a dataset of one file shared nothing with its last version, though a tree's files did. The clone was made when the store was first opened, to inherit,
and the node that opened it next did not know of it, and wrote every piece. With 1% of 300 MB rewritten, two peers' new copies took 572 MB; now 92. No test covers
that, as the disk in memory has no clones.

## The outside harness, and one miss

At 4c35d34, on a machine that was busy with other work, each with its own seed and two new ones. **These times are below the floor by reuse or compression.**

| Scenario | Slowest steady peer, over its floor | |
|---|---|---|
| `second-night` | 0.06, 0.10, 0.05 | held |
| `second-night-sealed` | 0.17, 0.17, 0.16 | held |
| `genome-text` | 0.39, 0.40, 0.39 | held |
| `second-night-rough` | 0.37, 0.28, 0.49 | **the last missed:** 0.41 after its slack, where 0.40 is allowed |

The load does not explain the miss. On that seed 0790001 took 0.22 and read 1.8 shares, and db0ceeb with the new search took 0.27 and 1.7. From half an hour
of commits later it takes 0.49 or more, and 2.7 shares. Teams, passes and other changes to the checksum rule came in between. The cause has not been found.

Random first nights (`quiet`), in turn with d013375: 1.07, 1.06 and 1.07, against 1.06, 1.07 and 1.06.
