# The last pass begins with the release

**The problem.** A later night of small files read its copy back only after the import and the download, beside an idle disk. With 100,000 files that took 11.2 s for a floor of 6.
With 800 agents the pass began after 12 s, and took 5.

**The rule stays as it was:** at `done` no check is older than one unbroken pass, which may rest for a second if it began with kept bytes. See [the overlapping pass](overlapping-pass.md).
So no design can both hide the pass and read nothing twice, unless it knows when the download will end. A pass of length P that begins at once is free if the download ends within P and that second.
After that it must repeat its oldest checks or begin again. A fixed life of five seconds for a check would end all repeats. It was rejected, since it would miss rot that a fast disk's pass finds today.

The figures are single runs on four cores of a busy machine, beside other work on the import. So trust the megabytes before the seconds.

## What each change gained

| Change | Night | Before | After |
|---|---|---|---|
| A tree of small files overlaps its download, if most of it is kept | Eight agents on one disk, 300 MB in 10,060 files, 1% changed | 3.7 to 4.0 s, 351 MB each | 3.5 to 5.5 s, 351 MB; the processors are the limit |
| The same | With the vault frozen for 2 s | 6.1 and 6.4 s, 352 MB | 4.3 to 7.1 s, **353 to 567 MB** |
| The same | With the vault frozen for 5 or 6 s | Not run | 9.6 s, **1,006 to 1,044 MB** |
| The same | 100,000 files, sealed, on a disk of 125 MB/s | 11.2 s | 11.2 and 11.6 s, since nearly every pack lacks a file until the end |
| The read-ahead, with the vault's modes asked for beside it | The same | 11.2 s, 832 MB | 9.4 to 9.8 s, 825 to 839 MB; **9.0 s** if the twin is finished. The cheaper import is in these too |
| A pass that runs out before anything has arrived waits | Three quarters kept, and a wait of half a second, on a test's clock | 1.84 copies | Under 1.15 |

Large files are as they were. With two agents, a first copy of 500 MB took 9.32 s before and 9.29 after, an overwrite 4.46 and 4.42, and two replaced files of 200 took 7.17 and 7.14.

## The read-ahead

[The design](../docs/design/storage.md#reading-ahead) has its rules. It reads the version in use, and so needs no seam with the import. Its hashes are the node's own, and go through the gate.
The gate now also refuses a part of the digest that differs from the one on record, since a root of XXH3 can be forged.

- **Its pace.** One reader is always at work, and up to four while it is slower than 30 µs a file. By argument, a quicker one would end seconds before the download on a fast disk, and lapse. With eight readers the import took 5.6 s in place of 2.9.
- **Its threshold** is the 33,000 files that take a second at that pace. Fewer would often lapse before their job had begun.
- **The modes.** `mete vault` took 2 to 5 s to state them, which the pass used to hide. Asking for them as the job starts [left files open](bugs/mid-sync-chmod-stays-open.md), so they are again asked for when the download has ended.

## What failed

- **Reading only the files that the twin had linked.** The twin of 100,000 files needs 30 s of idle time, and the rig publishes after 7. The read-ahead ran out after a fifth, lapsed, and the night took 12.9 s.
  To forgive the import's own change of the ctime would hide a write, as it [once did](watched-checks.md). So a file with no link yet gets a mark.
- **Overlapping a first night of small files.** The 100,000 files took 26 to 28 s and read 1,260 MB, against 21.5 s and 769. A pass that began later took 22.2 s and read 861, which is no gain either: the disk and the processors are both full.
  Eight agents read 950 to 1,090 MB each for 300, since their packs come last and hold 7% of the bytes but take over half of the time. On 100 machines the same build read 5.7 GB a machine in place of 3.1. Such a night makes its pass afterwards again, so that threshold stays.

## What stands in the way

- **The target of 8.2 s for 100,000 files is missed.** The disk is busy from 0.6 s after the notice until the pass ends, but it moves 871 MB with a finished twin and 971 without, which is 7.0 and 7.8 s.
  The seal's listing comes before that, and 0.7 to 1 s of publishing after it. The read-ahead [has since come to begin before the listing](one-look.md#the-start-and-the-end-of-the-night), and the night takes 8.3 to 8.8 s.
- **A download that outlasts the pass still costs repeats,** of up to three copies, and a whole pass if it stalls for long. An agent could time its pass by its last night. That was not tried.
- **The pass's processor time was not cut.** Of the 1.75 core-seconds of one of eight agents, it takes 0.47: BLAKE3 0.12, reading small files 0.12, reading large ones 0.07, and three stamps of each file 0.09.
  Under `--fresh` it reads 22 MB of 300, but takes 0.32 of 1.25. Half of that is the marks, whose lease is the only sign of a writer that has the file mapped.
- `get`, and a disk that clones, have no read-ahead.
