# One checker, whose checks lapse with age

## The problem

The [pass that overlapped the download](overlapping-pass.md) never rested, so that no check could be older than one pass. Where the disk is
the limit, its second readings held up the writes: a first copy of 500 MB read 846 MB back. And a night that changed 1% read the other 99% too.

Figures are from the rig of three agents, each on a disk of 125 MB/s and 3,000 operations a second, with a seal unless they say otherwise. Each is one run,
on four cores of a machine whose load was between 80 and 600. So trust the megabytes before the seconds. "Before" is the commit before this work, which had the twin.

## The rule, and what it gave up

A check has a time, and lapses after twice the time that the checker takes to read the copy, or after `--fresh`. **The old bound was one pass.**

| Option | Outcome |
|---|---|
| Keep one pass, and never rest | The old design. It costs up to a second reading |
| Keep one pass, and rest | Rejected on paper. Checks that are spread over more than one pass lapse as fast as they are repeated, so any rest costs a whole pass |
| Overlap only if the disk is not the limit | Not built. No signal says so when a link is about as fast as its disk, or when the job's own source is the disk |
| Two passes, and read only when the check will last | Chosen |

A wrong first try: the checker repeated each check that would lapse by the *forecast* end. Where its own reads slowed the download, the forecast grew, and young checks
were thrown away. An insertion in 400 MB then read 1.8 copies back. It now repeats only what is about to lapse, and begins with half a check's life to spare.

## What each change gained

| Change | Night | Before | After | Floor |
|---|---|---|---|--:|
| Checks lapse, and the checker rests | First, 500 MB | 11.3 s, 846 MB read | 9.3 s, 551 MB (with `--fresh`); at 400 MB and by default, 7.7 to 8.0 s and 463 to 482 MB | 8.0; 6.4 |
| The same | First, 200 files, 840 MB | 18.3 s at a45b5564, in an earlier run | 14.7 s, 903 MB (with `--fresh`) | 13.4 |
| The later start | 1% inserted in 400 MB, XFS | 13.5 s, under `strace` | 10.1 s | 9.3 |
| Kept files are read last, with the new ones | 1% of 30,000 small files | 16.8 s, 1,038 MB | 9.2 s, 303 MB. Other changes to the twin landed in between | 1.8 |
| Packs take turns to send their requests | First, 30,000 files, one peer, no throttle | 317 and 344 MB written, 9.6 and 9.7 processor s | 257 and 266 MB, 8.9 and 8.8 s | 229 MB |
| A piece that needs no write keeps its check | 1% overwritten in 400 MB, no seal, `--fresh` | 2.8 s on ext4, 3.3 on XFS | 1.7 and 2.4 | 1.1 |

On fast links nothing was lost. Three peers with 1 GB at 2 Gbit/s on ext4 in memory took 1.42 and 1.46 floors before, and 1.44 and 1.41 after. Links of 25 Gbit/s were not tried.

Kept files that are read last are called saved last. A test in which the vault hangs waited for that in vain, so a stall of five seconds now has them checked.

## `--fresh 24h`

| Night | ext4 | XFS | Target | rsync, in an earlier run |
|---|--:|--:|--:|--:|
| 1% overwritten, 400 or 500 MB | 0.94, 0.97 | 0.64 | 1.1 | 12.1 |
| 1% appended | 0.52, 0.53 | 0.68 | 1.1 | 12.4 |
| The same two with no seal | 1.7; 1.5 | **2.4; 2.5** | 2.35 | |
| 2 of 200 files replaced | **1.3, 3.5** | 0.59, **2.8** | 1.2 | 0.26 |
| A tenth renamed | **1.3, 1.8** | **2.4, 2.6** | 1.0 | 0.9 |
| 1% of 30,000 small files | **6.8** | | 1.8 | |

By default the first of those takes 4.8 s. The misses are in bold:

- The slow nights of replaced files moved 30 MB, as the quick one did. The wait was not traced. With no seal they took 0.5 and 1.0 s.
- A renamed file is read once on ext4 and three times on XFS. Only one of the three is the checker's, as a clone that is made at night inherits no check. The others were not traced.
- Small files read 76 MB in place of 303, but each of the three agents takes 4.5 processor s to list, link and record the tree.
- Scattered pages were timed by default only: 8.7 to 11.6 s for 400 MB. The checker read 405 MB of the 1,050, and building the pieces read the rest.

Checks are keyed by inode, time of birth, offset and root. The birth is needed because ext4 gives a freed inode to the next file. A root alone is never enough, since
under the crash rule one can be crafted; any write ends the check. The parts of the digest stay in the last job's temporary file, and are not durable: a restart reads everything anyway.

## Idle work

All idle work rests for nine times as long as each step took. `fio` ran for 3 s beside an agent on the throttled disk, and again with no agent.

| The agent was | Reads of 1 MiB | Writes of 1 MiB, four at a time | Random reads of 4 KiB: one; 16 at a time |
|---|--:|--:|--:|
| Building the twin of 500 MB | 91% | 96% | 97%; 98% |
| Doing that, and scrubbing as fast as it may | 95% | 95% | 108%; 97% |
| Doing both for 10,000 small files | 99% | 99% | 120%; 100% |

Figures above 100% are the machine's noise. Alone, the agent moved 17 MB/s. So at 125 MB/s `--fresh 24h` keeps up with about 1 TB on XFS, and with a third of that on ext4 if each release is a patch.

## Small files

**The first night of 100,000 files is no faster, and misses its target of 18 s.** It took 34.2 and 25.6 s, against 25.1 and 24.9 at a45b5564 and 11.2 for rsync.

| Limit | Needs |
|---|---|
| The disk's bytes | 13.1 s: rsync's 885 MB of writes, which include inodes and the journal, and 757 MB to read back. mete moves 1,850 MB, which is 14.8 s |
| The disk's operations | 10 s for 31,000 |
| The processor | 17.5 to 20.7 s for each agent, so at least 13 s for three on four cores, beside the vault, the three disks and other users |

The phases add up, since small files are read back only after the download. A lone peer spends 27% of its processor time on requests to the vault, 10% in the core, 9% on making files,
7% on listing, 6% on checks, 5% on facts and 4% on publishing. The one waste that stood out was packs that were written twice, which the turns above have cut.
The next step is to try the overlap for small files again, now that it reads nothing twice.

One peer's `get` of 100,000 files from `mete vault`, with no seal, on ext4 in memory:

| Night | Processor s | At a45b5564 | MB written | At a45b5564 |
|---|--:|--:|--:|--:|
| First | 26.2, 28.0 | 25.3 | 873 | 929 |
| No change | 5.8 | 5.0 | 19 | 19 |
| 1% changed | 21.3, 23.3 | 15.6 | 160 | 84 |

So a changed night does cost two fifths more, nearly all of it in user time. In a profile of 40,000 files the import took 15%, and compacting the log of facts 8%, on one thread and before `done`. That is not mended.

The night with no change first took 7.1 s, and read its copy twice. Publishing took longer than the reads, whose time left out the stamps, so the checks lapsed. Stamping now counts as
part of a pass, and nothing lapses during the move. The two were not timed apart.

## The digest that was computed twice

`TestUnchangedFilesCostNothing/crash` once [hashed an untouched file again](facts.md#an-untraced-failure). The cause was not found. Two mechanisms could have done it, and both are gone:

- Any trip of a wire threw the file's digest away. It now stays for as long as the pieces pass.
- The record distrusted a file that had changed in the same tick of the disk's clock as the record was written, and waited 20 ms to avoid that. A clock that lagged by more would
  hit only the last file to be linked, which is the one that was hit. But in 25 s under load it lagged by 4 ms at most. By default each piece is held to its root anyway. Under `--fresh` a write in that tick can hide, but waiting never showed one: the stamp had been taken before the wait.

A stamp that moves between two runs still costs a hash.

## What is left

- `Recall` remains, for a copy with nothing to fetch, and so does the record of stamps: `--fresh` needs it to follow mete's own links.
- The scrub no longer keeps its place across restarts, since a restart checks everything.
- Next, for `--fresh`: let a clone that is made at night inherit its original's checks, and take renamed files unread.

## Tests that changed

| Old name | Now | Why |
|---|---|---|
| `TestAnOverlappingPassLeavesLittleForTheEnd` | `TestEachByteIsReadOnceWhateverTheLimit`, the two links | It also bounds all that is read |
| `TestAPassThatWouldEndLongBeforeTheDownloadStopsSoon` | The same test's slow link | No pass gives up any more; it begins late |
| `TestRotWhileTheDownloadStallsIsFound` | The same name, on the checker's clock | The short stall is now just over a check's life |
| `TestTheLastPassBeginsBeforeTheDownloadEnds` | The same name | It feeds pieces one by one, as a checker rests while nothing arrives |
| The planted "a pass that gives up keeps its checks" and "a pass rests while the download stalls" | "a check never lapses" and "a check lasts a pass too long" | Their code is gone |
| `TestUpdatesWaitForTheClockSideBySide` | None | The record waits for no clock now |

The rule of two passes and the use of change times were later [replaced](watched-checks.md).
