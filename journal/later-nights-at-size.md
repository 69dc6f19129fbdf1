# Later nights: the rig, the rivals, real formats and 40 GB

Every node has a disk of 125 MB/s and 3,000 operations a second, with a cold cache. The outside rig's target is 1.2 floors and a second. Every copy of mete's was exact. [Later runs](nights-on-a-quiet-machine.md) had a quiet machine.

## The default contract

Three peers, with one file of 500 MB or a tree of 200 files and 840 MB. Each cell is the range of seconds over seeds 8101 to 8103 and both ext4 and XFS, unless it names one. The machine had 32 cores.
It ran 16 trials of this build at once, but only four of a45b5564, which favours that. In seed 8101 all first nights were starved of processor time, so they are given apart.

| Night | Floor | Agent, seal | Agent, no seal | `get`, seal | `get`, no seal | a45b5564: agent, seal |
|---|--:|--:|--:|--:|--:|--:|
| First | 8.0 | 9.3–10.1 | 9.5–10.3 | 9.6–10.1 | 9.5–10.0 | 8.4–12.8 |
| … in seed 8101 | 8.0 | **14.9–15.6** | **13.1–13.9** | **12.1–13.4** | **14.8–15.7** | 10.7–11.3 |
| First, of the tree | 13.4 | 15.8–**18.4** | 15.5–16.9 | 15.6–**18.4** | 15.3–**18.2** | |
| … in seed 8101 | 13.4 | **25.1–25.7** | **25.7–26.1** | **23.8–25.5** | **24.1–24.8** | |
| 1% overwritten | 4.0 | 4.6–4.7 | 4.7–4.9 | XFS 4.4–4.6; ext4 12.5–12.9 | XFS 4.8–4.9; ext4 12.9–13.8 | 13.4–14.0 |
| 1% appended | 4.1 | 4.5–4.8 | 4.5–4.9 | XFS 4.4–4.6; ext4 12.6 | XFS 4.6–4.7; ext4 13.3–**19.1** | |
| 1% of the pages | 4.1 | 4.9–5.4 | 4.8–5.6 | XFS 4.8–5.0; ext4 13.1–13.9 | XFS 5.0–5.2; ext4 12.9–**18.8** | |
| 1% inserted | 11 to 12 | 12.0–12.3 | 13.6–**18.0** | 11.9–12.7 | 13.4–**18.4** | |
| 2 files replaced | 6.8 | 7.3–7.5 | 7.2–7.8 | 7.3–7.5 | 7.2–7.5 | |
| A tenth renamed | 6.7 | 7.4–7.6 | 7.9–8.2 | 7.3–7.5 | 7.9–8.2 | |

On ext4 `get` has no twin, so its floor is 12. Bold figures miss the target, and the rig exited with 1 for each seed. Every later night with a seal met all its targets.

**What stands in the way.**

- **A first night reads 50 to 170 MB more than the copy, and a tree's up to 350.** A trace showed that the checker reads each byte once, so the rest should be pieces that have left memory before a neighbour asked for them. a45b5564 reads 15 to 85 MB more, and 550 on a bad night.
  With no overlapping pass the excess was no smaller (127 and 210 MB). With the buffers kept from shrinking it was 82 and 92 MB. Those are single runs under heavy load, so the cause is not settled.
- **With no seal, a night that rewrites the file sometimes takes 17 to 19 s.** It then reads 100 to 400 MB more, and in some runs its disk also idles. Each node waits for its neighbours' reads of the old file, so the download comes in bursts, and a pass that has begun may be given up.
- **With no seal, six of 27 nights in place wrote more than the 31 MB allowed.** The likely cause is that a paid piece which waits over half a second for the disk is logged, so that a crash cannot lose it.

## With `--fresh 24h`

These are single runs on three cores, two trials at once. The first figures are from the steps of the work, at a load of about 150, and met their targets. Those of appends, pages and renames are on XFS only.
The others are one whole run with seed 8201, on ext4 and XFS, while the machine's load was above 400. That run exited with 1. No quiet machine was free for a whole run.

| Night | Target; with no seal | With a seal | Under load | With no seal | Under load |
|---|--:|--:|--:|--:|--:|
| 1% overwritten | 1.1; 2.7 | 0.6–0.8 | 1.0–**1.4** | 2.0–2.4 | 2.6–**2.8** |
| 1% appended | 1.1; 2.7 | 0.5 | 1.1–**1.6** | 1.8 | 2.3–2.7 |
| 1% of the pages | 2.4; 4.1 | 2.0 | **3.0–3.7** | 3.5 | 3.2–3.7 |
| 1% inserted | 15.3; 16.9 | 13.0–13.4 | 13.3–13.7 | 14.2–14.3 | 15.3–15.8 |
| 2 files replaced | 1.2 | 0.6 | 0.8–0.9 | 0.5–0.6 | 0.7–**1.2** |
| A tenth renamed | 1.0; 2.6 | 0.3 | 0.5–0.6 | 1.9 | 2.1–2.4 |

A second whole run, with seed 8301 at a load of 300, also missed: with a seal, overwrites took 1.7 and 3.7 s, and pages 3.4 and 5.8 s. The build that had taken 2.0 s for the pages then took 3.3, so the load is the likely cause.

In the first whole run three of eight first nights missed too. So did the default contract, on five of 16 first nights and eight later nights with no seal. It again met every later night with a seal.

## Beside the rivals

One node on ext4, in seconds. mete's figures are an agent's with a seal, from the tables above.

| Night | `rsync -c` | zsync | mete | rsync | mete with `--fresh` |
|---|--:|--:|--:|--:|--:|
| 1% overwritten | 16.4 | 8.1 | 4.6 | 12.1 | 0.8 |
| 1% appended | 12.9 | 8.1 | 4.5 | 12.6 | 0.5 |
| 1% of the pages | 16.6 | 8.2 | 5.0 | 12.3 | 2.0 |
| 1% inserted | 12.7 | 8.2 | 12.1 | 12.3 | 13.0 |
| 2 files replaced | 7.5 | | 7.5 | 0.45 | 0.6 |
| A tenth renamed | 7.5 | | 7.5 | 0.98 | 0.3 |

mete is over twice as fast as `rsync -c`, and with `--fresh` as rsync, on the first three. In each other case half of the rival's time is less than 1.2 floors and a second. zsync reads the file once and writes it once, so half
of its time is mete's floor. An insertion forces a rewrite, and mete reads that back. `rsync -c` reads the tree once, which is also the floor, and plain rsync needs under a second for it.

## Real formats

Three agents with a seal on ext4, in one run each on a loaded machine. A rival's chunks are one node's traffic, times three.

| File and change | Seconds: mete; with `--fresh`; `rsync -c`; zsync | Chunks: mete; `rsync -c`; zsync |
|---|--:|--:|
| A tar of Go's source, 137 MB, with a line added to 1% of its files | 4.2; 4.8; 3.3; 2.4 | 374; 456; 269 |
| SQLite, 300 MB, with 1% of its pages updated | 3.7; 3.1; 10.0; 5.2 | 751; 3,941; 1,102 |
| FASTA, 304 MB, with 1% more records inserted | 8.6; 8.3; 7.0; 4.9 | 677; 2,586; 1,447 |
| A gzip of that tar, 37 MB, which changes throughout | 1.5; 1.2; 1.3 | 3,608; 10,741 |

The gzip took a45b5564 1.8 s and 3,641 chunks. The tar and the FASTA shift nearly all their bytes, for floors of 3.3 and 7.3 s. The SQLite night under `--fresh` made 3,128 operations, which take a second, and read 108 MB.

## Default flags, and a job beside the agent

With a seal and no `--hard-links` or `--keep`, on ext4 and then XFS, the overwritten night took 4.6 and 4.6 s as root, and 5.7 and 5.1 s as another user. Two replaced files took 7.6 and 8.2 s, and 7.7 and 7.5 s.

While an agent with `--fresh` built and checked its twin on the throttled ext4 disk, at 8 to 17 MB/s, `fio` kept 93% of its rate of reads of 1 MiB, 97% of writes, and 97 to 98% of random reads. Each was tried twice, against the agent stopped.

That twin costs two copies of idle traffic, and three under `--fresh`. With no clones the file must be read and written, and `--fresh` must read what was written. Only patching a pruned version would cost less, and a reader may still have that open.

## 40 GB

Two agents on XFS shared one seal, and one of them had `--fresh 24h`. The disks kept only a seed for each block of generated data, so the file systems and the traffic were of the true size. Each row is one run on three busy cores.

| Data; change | Agent | Seconds | Floor | MB read | MB written | Peak MiB | Processor s |
|---|---|--:|--:|--:|--:|--:|--:|
| 40 GB; 400 MB | Default | 330.7 | 323.2 | 40,475 | 492 | 230 | 44 |
| | `--fresh` | **14.0** | 6.4 | 651 | 495 | 223 | 6.3 |
| 40 GB; 40 MB | Default | 325.8 | 320.3 | 40,232 | 67 | 186 | 46 |
| | `--fresh` | **5.9** | 0.6 | 142 | 71 | 199 | 6.2 |
| 4 GB; 40 MB | Default | 33.5 | 32.3 | 4,086 | 55 | 177 | 4.3 |
| | `--fresh` | 1.7 | 0.6 | 111 | 45 | 165 | 0.7 |

The bills were 40,016 chunks for 40,008, and 4,012 for 4,008 at both sizes. By default, ten times the data costs what the floor says. **Under `--fresh` it does not:** each piece costs about 130 µs of processor time, however little has changed.
In a profile of 40,000 pieces, compacting the log of facts took 15%, recording the unchanged pieces 14%, the collector 13%, reading the old log 12%, inheriting checks 6% and joining the digest 5%.
To follow the change, a job would have to take over whole runs of pieces, in the core and in the facts.

## Power cuts

One agent had 60 nights of random changes on a throttled disk: on ext4 and XFS, with and without a seal, and with and without `--fresh`. Its file system was stopped without a flush 85 times during a night, and 48 times after the switch.
`current` was always one whole version, and never older than the last `switched`. No kept version or open file changed. Each last restart ended exact, and bought no more than the chunks that had not been reported as saved.
