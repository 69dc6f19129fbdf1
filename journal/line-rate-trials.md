# Fast links, crowds and many files on idle machines

Every run here had a freshly started machine with 32 cores, and new data. Every copy was checked.

## The rebuilt data path against 991d55c

The two builds took turns, three runs each. A cell has the time over the relay's in the same minute.

| Scenario | 991d55c | 560921d7 | Its processor time over the relay's | Limits |
|---|---|---|---|---|
| `line-rate` | 1.46 (13% stolen, so void), 2.52, 2.64 | 1.33 (9% stolen), 1.32, 1.24 | 1.18 to 1.21 | **Missed 1.3 twice** |
| `line-rate-sealed` | 6.88, 6.69, 6.75 | 1.22, 1.38, 1.34 | 1.15 to 1.25 | Held |
| `line-rate-kill` | 2.52, 2.73, 2.72 | 1.15, 1.23, 1.13 | 1.07 to 1.17 | Held |
| `ten-gigabit`, disks in memory | 1.89, 1.96, 1.98 | 1.16, 1.13, 1.06 | 0.82 to 0.88 | **Missed 3 core-s/GB,** at 3.4 to 3.5 |
| 10,000 files to three peers, seconds | 8.3, 8.0, 8.4 | 1.1, 1.1, 1.0 | | |
| The same with 1% changed | 9.3, 9.0, 9.2 | 1.1, 1.1, 1.1 | | |

**The goal of 1.1 times the relay is missed.** In `line-rate` a peer took 1.6 GB/s until the last pass began, and 1.1 from then on. The pass shares the loop device, which tops out near 3.2 GB/s.

## The three seconds that fresh machines lost

The first direct I/O was no faster there than 991d55c, though it was on our own machine. The guesses were a sync of another disk, and the first touch of huge pages. Both suppose one stall.
Sampling a peer twice a second showed none: the rate was flat at 480 MB/s, with about twenty threads waiting in `ext4_file_write_iter` and `ext4_file_read_iter`. That is the inode's lock.
Those machines ran Linux 6.18, and ours 7.3. Each write covered an edge block that a neighbouring piece had already written, as well as unwritten ones. Writing such blocks by themselves ended the waits.

| `line-rate`, after | Seconds | The relay |
|---|---|---|
| Direct I/O, workers and long reads (6eb7a97) | 8.40, 7.46, 7.25 | 2.70 to 2.88 |
| Edge blocks written by themselves (2f2948c) | 4.18, 4.04, 4.11 | 2.84 to 3.14 |
| Paced reads, and own reads kept in memory | 3.46 | 2.74 |
| Edge blocks from memory, and four readers in the pass | 3.48 | 2.77 |

Twelve threads in place of eight, or `--nice 0`, gained nothing at 2f2948c. Two peers at 25 Gbit/s then took 1.59 times the relay, and `line-rate-dozen` took 1.04 times its time but **1.48 times its processor time.** The two peers were not run again.

## The other scenarios

These are single runs, on commits between 2316564 and 560921d7. Most ran three or four at once, at up to 86% busy, so they show that limits hold, and not that nothing got 3% slower.

| Scenario | Floors | Scenario | Floors | Scenario | Floors |
|---|--:|---|--:|---|--:|
| `quiet` | 1.14 | `checksum-quiet` | 1.21 | `checksum-collusion` | 1.15 |
| `checksum-needles` | 1.24 | `liars-silent` | 1.24 | `lossy-regions` | 1.13 |
| `partitions` | 1.13 | `uneven-links` | 1.19 | `vault-bound` | 1.17 |
| `zones` | 1.07 | `racks` | 1.10 | `wrong-timers` | 1.14 |
| `large-pieces` | 1.06 | `four-million-chunks` | 1.22 | `join-churn` | 1.29 |
| `followers`, alone | 1.23 | `trusted-members`, alone | 1.29 | `mixed-speeds`, alone | 3.48, then 1.17 |
| `slow-looks-dead`, alone | 1.15 | `three-hundred-liars`, alone | 1.36 | `fast-links`, alone | 1.10 |

`join-paused`, `restarts`, `stutter`, `smoke`, `stale-seal`, `liars-majority`, `genome-text` and `second-night-rough` held too.
`small-fleet` and `second-night` missed on a busy machine (1.16 and 0.25), and held on an idler one (1.06 and 0.06). `second-night-sealed` missed at 91% busy, with 0.32.

**`thousand` got slower, and the cause is still open.** The machine sets its pace. Each row is one run; the first two shared a machine.

| Build | Floors | Core-s/GB | Busy; stolen |
|---|--:|--:|---|
| 991d55c, which once took 1.19 | 1.53 | 85 | 91%; 6% |
| 5224fb4 | 1.20 | 58 | 79%; 3% |
| Before [small-pieces-digest](small-pieces-digest.md) | 1.42 | 86 | 96%; 0% |
| After it, at 3a237a7b | 1.44 | 78 | 89%; 2% |

At 3a237a7b, each alone, `quiet` took 1.06 and `second-night-sealed` 0.11. `line-rate-dozen` held, at 0.99 times the relay's time and 1.07 times its processor time.

## Crowds and many files

`bench/crowd.sh` ran 2,000 processes, of which 667 came late, 400 were killed and 200 were paused. The 1,600 that lived had exact copies after 35 s, in 38 MiB at the median.
They read 3.36 copies, because the script's `--join` lists never crossed regions, and so made three fleets. With that corrected, they took as long and read 1.13 copies.

`bench/many-files.sh`, one run each, before the changes in [later-nights](later-nights.md):

| Files | Night | mete: seconds; processor seconds; MiB | `rsync -c` |
|--:|---|---|---|
| 100,000 | First | 5.8; 96; 221 | 4.8; 17; 11 |
| 100,000 | No change | 4.0; 52; 163 | 2.1; 3; 8 |
| 100,000 | 1% changed | 6.6; 103; 203 | 2.2; 3; 26 |
| 1,000,000 | First | 63.8; 1,142; 498 | 48.8; 178; 48 |

At 3a237a7b the three nights of 100,000 took 6.4, 3.6 and 7.3 s, beside 5.2, 2.4 and 2.5.
At 100,000 files, about 3 s of each night went on listing the web server's 10,000 folders.

## 20,000 simulated nights

At 560921d7 none gave a wrong byte or broke a ceiling, but **five stalled**, in that some honest node had not finished or left after 15 minutes.

| `mete-lab sim` with | Nights | Seeds that stalled |
|---|--:|---|
| `--followers 24` | 12,000 | |
| `--followers 24 --places` | 2,000 | 520001140 |
| `--seats --followers 12` | 6,000 | 530000886, 530002066, 530002284, 530003094 |

All five now finish. [rare-stalls](rare-stalls.md) and [seats](seats.md) have the causes, and what is left of them.
