# The change goes in the seal

**The problem.** A seal found old bytes only as whole pieces in their old alignment. With 1% inserted in a file of 500 MB, three peers bought 49,862 chunks where 514 were new.
Scattered pages cost 35,624 for 1,110. Every peer read the whole listing each night, and the fleet read the whole table. A sparse file was bought and stored at its full length.

[The design](../docs/design/sources.md#changes-between-versions) keeps pieces, jobs and the budget as they were, and adds only hints.

## Figures

All are single runs on three cores of a busy machine, unless a range is given. Counts do not depend on the load. Every copy was compared with its source.

Chunks billed to three agents in the outside rig, with 1% changed. The figures of a45b5564 are from its own seed.

| Night | a45b5564 | Now, seeds 1 and 7 | Least | Link MB for each node, then and now |
|---|--:|--:|--:|--:|
| Overwritten in 8 places | 1,352 | 515; 515 | 509; 509 | 8; 5.2 |
| Scattered pages of 8 KiB | 35,624 | 1,118; 1,127 | 1,110; 1,119 | 123; 7.9 |
| Inserted in 8 places | 49,862 | 523; 518 | 514; 507 | 188; 5.3 |
| 100,000 small files (seed 7) | 2,189 | 1,247 | 1,223 | 12; 7.8 |

The last row is the gain of the two patches by themselves: about 630 chunks of listings and 320 of the table. The others are that of runs.
**Runs do not make a night quick by themselves.** With the twin, the overwritten night took 4.8 s, the scattered one 13.4 s and the inserted one 14.2 s, for floors of 4.0, 4.0 and 11.8.
The scattered night missed because each piece of 1 MB that has a changed page was read two or three times. Since the store compares pieces with the old file in the page cache,
a scattered night of 300 MB takes 6.3 to 6.9 s for a floor of 2.4, and still reads 730 to 760 MB.
On XFS with seed 23, the three nights of 500 MB took 4.6, 12.8 and 12.2 s, for floors of 4.0, 4.0 and 11.2. They cost 516, 1,193 and 520 chunks, for 510, 1,102 and 509.

Thirty nights of random edits to a plain and a sparse file, on ext4, all ended exact. Each had four kills, and about a third followed a missed release.

Real formats, with three `get`s. zsync's figure is one node's traffic, times three.

| File | Chunks | a45b5564 | Now | zsync | MB for each node: a45b5564, now, zsync |
|---|--:|--:|--:|--:|--:|
| A tar of Go's source, 77 files edited | 14,810 | 14,770 | 165 | 278 | 49.6; 0.65; 0.93 |
| SQLite, 200 of 500,000 rows updated | 10,806 | 4,863 | 211 | 312 | 16.6; 0.84; 1.04 |
| Generated FASTA, 100 records inserted (102 chunks) | 10,507 | 10,452 | 238 | 494 | 36.4; 1.16; 1.65 |
| A gzip that changes throughout | 2,202 | 2,210 | 2,210 | 6,657 | 21.9; 22.2; 22.2 |

On memory and loopback zsync was quicker each time, at 0.3 to 0.8 s against 0.5 to 1.3. It reads nothing back.
a45b5564's peers synced from the new seals, and the new peers from its seals, both at its cost. A repository that 50999bf6 began gained from the second new release on.

For 800 peers, by encoding alone: the runs for 1% of the pages of 40 GB take 61.5 kB. That is 4,800 chunks for the fleet, beside 87,721 of data.

Sealing, beside 50999bf6, with a warm page cache. "First" has `--reuse`; without it nothing has changed.

| Input | First, then and now | Later, then and now | MiB, then and now |
|---|--:|--:|--:|
| One file of 1 GB in memory; an insertion | 0.38–0.44; 0.40–0.44 s | 0.34–0.41; 0.38–0.39 s | 45; 65 |
| The same; all new | | 0.37–0.40; 0.45–0.51 s | 46; 60 |
| 200 files of 4 MB on ext4; one changed | 0.28–0.30; 0.32–0.33 s | 0.24–0.26; 0.05 s | |
| 50,000 of 3 kB on ext4; 1% changed | 0.43–0.48; 0.52–0.58 s | 0.58–0.61; 0.40–0.47 s | |
| 40 GB from a vault; unchanged | 18.4; 18.6 s | 0.4 s now | 177; 240 |
| `publish`, 1 GB; an insertion | 1.40; 1.53 s | 1.44; 1.54 s | 43; 58 |
| `publish`, 200,000 files in memory; 1% | 1.64; 1.79 s | 1.40; 1.48 s | 170; 204 |

**So a first seal with `--reuse` is up to a tenth slower for large files, and a fifth for small ones on ext4.** The first is the fingerprints. The second is the lease that proves a file has no writer, which the memo needs.
A peer takes about 1.5 s to patch and check a listing of a million files, where it took 0.4 s to check one that it had read.

## Fingerprints: blocks and anchors, not content-defined chunks

The plan was to cut files where the content says, with a library. go-cdc-chunkers 1.1.0 ran at 570 to 1,350 MB/s on one core, with XXH3 of each chunk, which would have at least doubled the processor time of a first seal.
The publisher has all the new bytes, so only the old side needs fingerprints, and those can be of fixed blocks, as in rsync. rsync's rolling search is slow on new data, so each fourth block also has
one content-defined anchor, of the kind that deltas already use. `BenchmarkScan` gives 6,900 MB/s for a first seal, 5,600 for a file that has moved, and 1,400 for one that is all new.

Blocks also divide chunks, so an edit in place costs exactly the chunks that it touches. A prototype with content-defined chunks of 3 KiB paid 1.28 times the least for scattered pages, and this pays 1.01.

## Other choices

- **Each peer reads the history itself.** To share it as the table is shared, it would have to be part of the job, and then two seals of the same data would be two jobs.
  So a peer weighs its cost against what the publisher says it spares, and the start of it rides in the trailer's chunk.
- **A chain of changes, and not one change for each earlier release.** The publisher copies the old ones as they are, and a peer reads one range.
- **One byte patch serves the listing and the table.** It is the matcher of deltas. The trailer has the hash of the unzipped listing, since two versions of a compressor may zip it differently.
- **Peers still send deltas.** Sending only the gaps would be one mechanism fewer, but a gap is whole chunks, and deltas carry an edit of one byte in a few bytes. The runs only replace the search of the base.
- **The fingerprints lie in the seal,** so they go wherever it goes. A file beside it could have been served as data, or lost. The price is paid by a peer that must fetch the seal whole.
- **Zeros are in the trailer,** though the table shows them too, because room is reserved before all of the table has come.

## What went wrong

- **A wrong run first cost 1.3 copies and 8 s.** The core took a piece that an older copy had failed to give for one that had rotted, and waited for a stall before anybody read it. It is now simply missing.
- **Gaps were first read one after another,** as a piece fills from its start. With 30% of the chunks changed and 50 ms to the vault, a night took 12.6 s, against 4.4 with no runs, under heavy load.
  Side by side it takes 2.5 s against 1.9, for 6,011 chunks against 20,008. So dense edits are still a little slower than a whole read.
- **Saving the beginning of a drafted piece saved its guesses too.** If they were wrong, and the hints were gone after a restart, the run blamed the seal. Only bought bytes are saved now.
  The mark for such a part was at first one that data could have begun with.
- **The direct rule first took hints.** A model tester found that a later job then bought saved chunks again, since they were no reads of that peer's. It takes none now.
- Turning off read-ahead on the old file cut that night's reads from 726 to 678 MB, but an insertion's rose from 879 to 1,074, in one run each. It was left on.
- After a tiny change the reader was done before anybody asked for its piece, had let go of the old file, and sent the piece whole. It now opens the edited files before it publishes.

## Tests that changed

| Old | New | Why |
|---|---|---|
| `seal-reuse.txtar`: `cmp s fresh` | `cmp` up to the trailer, and `seal.TestASealThatTakesHashesFromTheLastIsTheSameAsOneThatReadsEveryFile` | A reused seal has a history, which a fresh one lacks |
| `store.FuzzEntries`: a part is no longer than its piece | It may have a run's head for each chunk | The part of a drafted piece has runs, as a pack's does |
| `TestPeersThatReadEverythingThemselvesBuyOnlyTheChange` | `TestPeersThatReadEverythingThemselvesTakeNoHints` | The direct rule takes no hints |
| `TestTheMemoSparesOnlyFilesThatNobodyCanHaveWritten` asked the memo | It asks `seal.Hash`, and expects the same | The memo has moved to package seal |

## Not done

- `mete publish` uploads all of a changed file. The next step is to copy its runs inside the store, with `UploadPartCopy` or a clone.
- No night was run at 40 GB, or with a million files. Only their sealing and patching were.
- A reader could take the runs that have not moved from the staged twin, and count that read towards the last pass. Today the reader of a piece reads its old bytes up to three times: to draft it, to compare it with the twin, and to encode it.
  That, and pieces of 1 MB, are what is left between the scattered night and its floor.

## The rules in detail

### What a peer does

A piece that runs cover wholly is built by every peer for itself. Any other piece has one reader, as
always. That peer copies the runs, buys the gaps side by side, with a request for each, and sends the piece to the others
as a [delta](../docs/design/scheduling.md#deltas). The runs tell it where to look in its old file, so it need not search that.

The **history** has one change for each of the last 32 releases, the newest first. A peer that has
missed some nights reads that many changes and joins their runs. If the history does not know the peer's
copy, as when that was made without a seal, the peer tries the newest change.

Each peer reads the history for itself, and counts that against `--max-reads`. The first quarter of a chunk comes with the trailer. A peer goes
without the runs if the fleet would pay for them more than half of what they spare, or if they would take over
a sixteenth of its `--max-reads`. The publisher leaves out the table's patch where `--peers` peers would pay more for it than
for half of the table, which the fleet reads only once.

### What the publisher does

The publisher needs none of the old bytes. It keeps **fingerprints** of each release in the seal, in a section
that no peer reads. They are a short hash of each block of a file, and an *anchor* for every four blocks. An anchor is 64 bytes
that the content chooses, so it can be found again wherever it has moved. While it hashes a new file,
the publisher first tries each block where it was. Only where that fails does it look for anchors, and follow each match both ways.

| Size of the release | Block, with chunks of 10,000 bytes | Fingerprints |
|---|--:|--:|
| Up to 10 GB | 2,500 bytes | 0.24% of the data |
| 21 to 160 GB | 10,000 bytes | 0.06% |
| 3 TB | 320,000 bytes | 56 MB |

An edit in place costs the chunks that it touches, until blocks outgrow chunks. An insertion or a removal
can cost one block more at each end. The comments in `internal/runs` and `internal/seal/history.go` give the formats.

### Holes

On Linux, a file gets a hole for each piece of zeros, and mete reserves room only for the other pieces. The last pass
reads a hole like any other bytes. A piece that was wrongly said to be zeros has its room checked before it is bought.
A program that later writes into a hole needs room for that, as with any sparse file.

### Limits of the hints

- The first seal that has fingerprints has no runs, so the gain begins with the release after it. `mete seal --reuse` does not read
  a file only for its fingerprints, so a file that an older seal covers gains from its second change on.
- A file of four blocks or fewer has no runs. Zeros are found only in whole pieces, in files of more than one piece.
- Under the direct rule a peer uses neither runs nor zeros, since it must read every byte itself.
- A compressed or encrypted file that changes throughout has no runs, and costs what it would without them.
- Each gap takes a request. If a third of a file's chunks change at random, the night costs a third of the chunks, but far more requests and a little more time than a whole read.
- A history has the names, sizes and hashes of files that changed in those 32 releases, even if they have since been removed or their release forgotten. It has none of their bytes. To drop it from a seal, remove the last seal first.
- Runs lead only forwards, and only from the copy in use. After a rollback to a release that a node does not keep, it finds only whole pieces that have kept their alignment.
- A peer that is further behind than the reader of a piece may be sent that piece whole.
- A peer that must fetch a seal whole, because its server has no ETags or ranges, fetches the fingerprints too. Give such peers the seal as a file, or seal without `--reuse`.
- A repository stores each large file as one object, so `mete publish` still uploads all of a file that has changed.
