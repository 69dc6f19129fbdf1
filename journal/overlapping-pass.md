# One last pass, which overlaps the download

## The problem

Each piece was read back from the page cache on arrival, and again from the disk after the download, by its root. At 10 Gbit/s that last
pass added 2.1 s to a floor of 3.4. A night with no change read the copy twice, the first time on one thread.

A prototype checked each piece as soon as it was synced. It said `done` with a wrong copy when a bit flipped 2 s later, which a pass at
the end repairs. The rule to meet: at `done`, no piece was checked longer ago than one whole pass takes.

## Options

| Option | Outcome |
|---|---|
| Checks lapse after a fixed time | The prototype. For a small copy the gap is many passes long |
| Time each check, and at the end read again those older than one pass | Rejected on paper. The rule has no slack: after a rest of d, reading the lapsed pieces takes d, in which as many lapse again. It repeats the whole pass |
| A pass that never rests: with nothing new to read, it reads the oldest checked piece | Chosen. The rule holds by construction and needs no clock |

The price is the pieces that are read twice, at about 0.13 core-seconds per GB. The pass first tries when half of the data has come,
and measures bytes read for each byte that arrives. If it would end long before the download it stops, after 1/32 of the copy, and
starts again half as early again as that ratio says, since so short a try overstates it. It also stops once it has read a copy's worth
again with nothing arriving, or three in all. A pass that stops forgets every check.

Tried and taken back:

- Eight readers beside the download. Each write queued behind them. With three, three runs of four took 8 to 13% less time, and one 13% more. It has four.
- An overlap for trees of small files. There the processor limits both the pass and the download, and 187 MB in 10,000 files cost 640 MB of reads.
- Giving up after one copy's worth read again, whether or not data still came. Where the last fifth of a download ran at half the rate,
  some peers then made a second whole pass, and read 2 to 3 copies in all.

Left: a night that changes a few of many small files still reads the kept ones twice, if the changes take over a second to come.

Two things are weaker than the plainest reading of the rule. A pass that shares the disk with the download is slower than one on an idle
disk, and its gap is as much longer. And the pass at the start of a night with no change may be followed by one second of rest.

One thing is stricter than before. When a pass found damage, only the damaged file used to be read again after the repair, however
long that took. Before the first `done`, the whole copy is now.

## What else changed

- A write rewrites its neighbours' edge blocks, perhaps after they were checked. To wait for both neighbours would leave 27% of the pass
  for the last 10% of the download. So a check keeps a hash of each edge, and the later piece's check compares them.
- The digest is joined from parts that are hashed on arrival, in the same call as the root under a seal. Parts take up to 2 kB a piece,
  so beyond 8 MiB they go to a temporary file. Merging neighbours in memory would not bound them, as pieces come in random order.
- A pack has one tripwire for all its files.

## Tests that changed

| Old name | Now |
|---|---|
| `TestNothingIsLeftToReadAtTheEnd` | `TestTheCopyIsReadOnce` and `TestAnOverlappingPassLeavesLittleForTheEnd` |
| `TestADiskThatKeepsLosingAPieceEndsTheRun/read` | `.../read_and_stored`. The old case flipped a bit only in reads through the cache, with the right bytes on the disk. A lone peer no longer makes such a read, and ends with an exact copy. So a page cache that differs from its disk is no longer noticed before `done`. That was a mistake, and the case is back: see [cached-pages.md](cached-pages.md) |

`planted/lastpass_test.go` has eight bugs for these rules and for direct I/O. One survived at first, which showed that its test's own
set-up tripped every wire, and so read the copy twice.
