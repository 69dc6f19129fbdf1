# The last tenth beside the relay

## The problem
`line-rate` took 1.13 to 1.27 times the relay's time, and 1.07 to 1.16 times its processor time. Ten samples a second, on 32 idle cores, showed where the time went.
Both fill the disk once they read back. But the relay begins that after 0.5 s and mete after 1.3, so mete's pass ended 0.45 s after its download.

In a profile, the cipher and BLAKE3 cost the same in both. The excess was in XXH3 and `memmove`, which were waiting for memory, and in Go code with no single large part.

## What each change gains
One program had a switch for each. The variants took turns, three runs each, on 32 idle AMD EPYC cores, under `perf`. A star marks a run with 3 to 9% of the processors stolen.

| Variant | Seconds | Core-s/GB | Of that, XXH3; `memmove` |
|---|---|---|---|
| The relay | 3.32*, 3.12, 3.15* | 3.21, 3.08, 3.22 | 0.15; 0.41 |
| None | 3.77*, 3.67, 3.64 | 3.54, 3.56, 3.50 | 0.20; 0.51 |
| The pass begins when an eighth has come, not half | 3.45, 3.51, 3.59 | 3.51, 3.52, 3.58 | 0.21; 0.50 |
| A: when a quarter has | 3.48, 3.61, 3.54 | 3.46, 3.61, 3.55 | 0.21; 0.51 |
| B: A, BLAKE3 before XXH3, and encrypting from the slot | 3.58*, 3.38, 3.52 | 3.35, 3.36, 3.32 | 0.15; 0.42 |
| B, and the reader gives its core to the worker | 3.30, 3.26, 3.48 | 3.24, 3.21, 3.36 | 0.14; 0.42 |
| B, and six readers in the pass, not four | 3.52, 3.38, 3.39 | 3.27, 3.35, 3.32 | 0.15; 0.43 |
| B, and writes of 128 KiB, not 512 | 3.52*, 3.72*, 3.43 | 3.43, 3.52, 3.46 | 0.15; 0.42 |

Alone, on four busy Intel cores, the order of the hashes saved 0.07 core-s/GB and encrypting from the slot 0.11. The second had been tried before and "gained nothing".
It was lost in the noise of whole runs. Counting a profile's samples by function, over all variants in one recording, shows 1%.

All but the shorter writes were kept. The pass begins when a third has come, since six readers from a quarter on read up to a tenth of the copy twice.

**The earlier start has two costs.** The pass still never rests, so its [rule](overlapping-pass.md) holds, but it shares the disk for longer, and its oldest check at `done` is older by a few tenths of a second.
And from a quarter on, `line-rate-kill` took 3.43 and 3.49 s, against 3.31 and 3.35 from half: in the sampled run, the pass gave up in the lull after the kill and began again.

## A lone peer behind a slow disk
Timing the new pass on a disk of 125 MB/s, two runs of four filled a disk that had 120 MB to spare. Up to 48 whole pieces waited for the disk, for longer than the 250 ms after which a sync copies an unfinished read to the parts log.
Those copies made the queue longer still. A whole piece may now wait 500 ms more. With 800 MB, three runs each:

| | Time over one write and one read | Copies written |
|---|---|---|
| 51a01f6f | 1.07, 1.11, 1.16 | 1.17 to 1.38 |
| With the changes above | 1.07, 1.10, 1.11; and 1.23 in an earlier run, which read a fifth twice | 1.23 to 1.31 |
| And the longer wait | 1.02, 1.03, 1.03 | 1.08 to 1.18 |

Four peers took 1.07 and 1.09 before that last change. The log can still reach four times the pieces that wait, on a disk that is slower still.

The same copies took two peers under the direct rule to between 226 and 263 MiB. Three changes, measured only together, made that 205 to 216: the log is compacted a megabyte at a time,
reads are logged one at a time during a slow sync, and under that rule no slot is kept for a neighbour.

## Tried and left out
**Huge pages on tmpfs.** In `ten-gigabit` the kernel takes 1.9 to 2.0 of mete's 3.2 to 3.6 core-s/GB, mostly to allocate, charge and copy pages of 4 KiB. `MADV_COLLAPSE` can give a file huge pages whatever the mount says.
For one writer it took a write from 0.66 core-s/GB to 0.56, and a read from 0.36 to 0.27, and saved no time. It also needs a mapping at a chosen address, and overrules the machine's owner.

**Reusing the newest free slot,** to keep it in the cache, gained nothing in two noisy runs.

**A lower I/O priority.** Two threads read a real disk directly, on the two cores of a peer that fetched 2 GB to that disk. The scheduler was mq-deadline, and other work shared the machine.

| mete's I/O class | The job's rate, of what it had alone | mete's seconds |
|---|---|---|
| As it is | 65%, 61%, 72% | 6.5, 6.6, 7.5 |
| Best effort, level 7 | 58%, 65% | 6.5, 6.3 |
| Idle | 87%, 76% | 7.5, 8.8 |
| As it is, beside 16 threads; 1 GB | 76% | 6.5 |
| Idle, beside 16 threads; 1 GB | all | No progress reported in 25 |

So **the goal of 80% is missed** for a job that the disk bounds. Only the idle class comes near it, and a busy job then starves mete, which could no longer save a paid read within two seconds. `--download-limit` is the safe way to leave more of the disk.

## FUSE
Three peers on four busy cores wrote through bindfs, from nginx. In the slow rows each call to the disk below took 0.3 ms more, and a sync 3 ms, as a stand-in for NFS, which this kernel lacks. Times are seconds to the last `done`. Every copy was exact.

| | 991d55c | 51a01f6f |
|---|---|---|
| 500 MB | 6.1, 6.1, 4.9 | 4.9, 4.3, 3.9 |
| 3,000 files of uneven sizes | 3.9, 3.8, 3.9 | 1.9, 1.9, 1.9 |
| 500 MB, slow, in writes of 128 KiB | 5.7, 5.6 | 3.6, 3.7 |
| 500 MB, slow, in writes of 4 KiB, where `dd` gets 9 MB/s | 97 | 62, 66 |
| 3,000 files, slow | 13.4, 13.0 | 3.5, 3.5 |

## The true archive
Two peers fetched 40 GB in 4 million chunks over the loopback, each to ext4 over memory, on 32 idle cores, with variant B. They exited after 20.0 and 21.1 s with exact copies, in 222 MiB at most.
991d55c was at 51% when the trial's time ran out, so it has no figure at that size. At 8 GB it took 26.7 s, where 51a01f6f took 4.4.

## Closing runs
Commit 1973a0f3 took turns with the relay and 991d55c, on new seeds and a fresh machine with 32 AMD EPYC cores. Its host was busier than the earlier ones: the relay took about a quarter more processor time.

| Scenario | The relay, seconds | mete | 991d55c | mete's time over the relay's | Its processor time over the relay's |
|---|---|---|---|---|---|
| `line-rate`; 3 to 13% stolen, so nearly void | 3.71, 3.41, 4.02 | 4.35, 4.23, 4.47 | 10.3, 11.0, 10.1 | 1.17, 1.24, 1.11 | 1.08, 1.15, 1.11 |
| `line-rate-sealed`, **with a seal made by 991d55c** | 3.41, 3.50, 3.48 | 8.41, 8.28, 8.45 | 22.2, 21.6, 21.9 | **2.47, 2.37, 2.43** | 1.87, 1.80, 1.81 |
| `line-rate-kill` | 3.64, 3.83, 3.57 | 3.83, 3.73, 4.08 | 9.1, 9.1, 8.7 | 1.05, 0.97, 1.14 | 0.95, 0.87, 1.07 |
| `line-rate-dozen` | 8.40, 8.33, 8.25 | 8.73, 8.83, 8.80 | 9.2, 9.3, 9.2 | 1.04, 1.06, 1.07 | 0.86, 0.95, 0.87 |
| `ten-gigabit`, in memory | 5.69, 5.69, 5.76 | 6.63, 6.65, 6.46 | | 1.16, 1.17, 1.12 | 0.89, 0.88, 0.85 |
| Two peers, 6 GB | 3.05, 2.97, 2.95 | 3.92, 3.96, 3.95 | | 1.29, 1.33, 1.34 | 1.06, 1.10, 1.08 |

- **These runs do not confirm the goal of 1.1 for `line-rate`,** which the best variant above had reached.
- The last program named makes the seal, which we overlooked. So that row shows that an old seal works, and misses the limit of 1.6. It fixes small pieces and SHA-256. With its own seal, 51a01f6f took 1.23 and 1.20 times the relay; 1973a0f3 was not run so.
- **`ten-gigabit` misses 3 core-s/GB,** at 3.8 to 3.9, and missed its time twice, by 1.27 floors to 1.25. On an earlier machine 51a01f6f took 1.06 and 1.07 times the relay. The two commits were not run side by side, so a regression is not ruled out.
- Two peers take most of a second to reach their rate, and their pass ends about 0.4 s late. 51a01f6f took 1.13 in one run, and 1.52 in one with 12% stolen.
- `mixed-speeds` ended after 49.1 s, where its slowest links need 48. The script dropped the referee's verdict, and the fast peers' times.

## One more series
df5a6fb0 took turns with the relay and 51a01f6f on another fresh machine, and made its own seal. Each figure is a time over the relay's, with the part stolen in brackets. The relay's own runs had up to 24% stolen, which flatters the others.

| Scenario | 51a01f6f | df5a6fb0 | Its processor time over the relay's |
|---|---|---|---|
| `line-rate` | 1.19 (20%), 1.07 (7%), 1.17 (9%) | 1.10 (19%), 1.05 (6%), **1.50** (25%) | 1.09, 1.10, 1.20 |
| `line-rate-sealed` | | 1.09 (2%), 1.22 (0%), 1.13 (2%) | 1.12, 1.15, 1.13 |
| `ten-gigabit` | 1.20 (1%), 1.10 (1%), 1.02 (0%) | 1.16 (2%), 1.27 (5%), 1.02 (0%) | 0.90, 0.95, 0.87 |

The two commits cannot be told apart in this noise, so neither the gain nor a regression is shown. `ten-gigabit` took 3.56 to 3.85 core-s/GB, and missed its time once. `mixed-speeds` held, at 1.16 floors.
