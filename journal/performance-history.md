# The history of the measurements

This was the performance page up to release 991d55c, with every series of runs and its commit. [The manual](../docs/performance.md) has the current figures.

The main figure, "worst over floor", is the time until the slowest undisturbed honest peer is done, over its **floor**: the longer of one copy
through its link, and the reads that any protocol needs through the vault's throttle. Reads are the worst honest
peer's, in shares of n/((1-β)k), from the vault's meter. Every copy was checked by hash. Each figure is one run.
[glossary.md](../docs/glossary.md) has the other terms.

    bench/run.sh baseline                 # the lab's scenarios: the commit tagged baseline against this one
    bench/true-size.sh FOLDER FOLDER...   # 40 GB
    bench/processor.sh FOLDER PROGRAM...  # processor time for each GB, on the loopback

## The outside harness

The sections on one machine, the baseline and BitTorrent are from a benchmark that is not in this repository. It runs each peer
in its own network namespace, on links shaped by the kernel, with its own metered vault, disks in memory, and no delay between
its three regions. Each scenario has limits on reads, and most on time; a run *holds* if it keeps to them, and *misses* if not.
Its liars are ordinary peers to which the vault gives forged chunks. Its `quiet` and `smoke` are not the lab's scenarios of those names.

| Scenario | Peers | Data | Links, Mbit/s | What happens |
|---|--:|--:|--:|---|
| `quiet` | 200 | 100 MB | 16 | Nothing goes wrong |
| `thousand` | 1,000 | 40 MB | 4 | Nothing goes wrong |
| `four-million-chunks` | 50 | 400 MB | 160 | The chunks are of 100 bytes |
| `fast-links` | 12 | 3 GB | 2,000 | Processor time is the limit |
| `smoke` | 12 | 30 MB | 80 | One peer never starts, and the vault refuses one request in twenty |
| `vault-bound` | 200 | 100 MB | 32 | 30% never start, and the vault's throttle sets the floor |
| `wrong-timers` | 200 | 100 MB | 16 | 30% never start, and the rest have `--patience 0` |
| `slow-looks-dead` | 800 | 40 MB | 4 | 80 never start, 80 are killed, and 80 are paused for a minute |
| `partitions` | 200 | 100 MB | 16 | 10 are cut off at 2 s and 90 more at 40 s, until 100 s |
| `restarts` | 40 | 60 MB | 80 | All are killed twice, and 6 lose their disks |
| `uneven-links` | 200 | 100 MB | 16 | 10 have links of 4 Mbit/s, 15 an uplink of 1, and 20 one of 64 |
| `checksum-quiet` | 200 | 100 MB | 16 | 75 liars are declared, but nobody lies. There is a checksum |
| `checksum-needles` | 200 | 100 MB | 16 | The same, and each of the 75 forges one chunk in 500 on its own |
| `checksum-collusion` | 200 | 100 MB | 16 | The same, and the 75 agree on forgeries of one chunk in 1,000 |
| `liars-declared` | 200 | 100 MB | 16 | 75 liars are declared, but nobody lies. There is no hash |
| `liars-silent` | 200 | 100 MB | 16 | The same, and 75 never start |
| `three-hundred-liars` | 800 | 40 MB | 4 | 300 agree on forgeries of one chunk in 2,000. There is no hash |
| `liars-majority` | 12 | 30 MB | 160 | β is 1/2 and 7 lie, so everything is read directly |
| `ten-gigabit` | 4 | 6 GB | 10,000 | Processor time is the limit |
| `stutter` | 8 | 20 MB | 20 | 2 never start, and the rest are paused for 3.5 s in every 10 |
| `genome-text` | 60 | 200 MB | 40 | The data compresses |
| `second-night` | 60 | 240 MB | 40 | All hold last night's copy, and about 1% is new |
| `second-night-sealed` | 64 | 240 MB | 40 | The same, with a seal and 24 liars |
| `second-night-rough` | 60 | 240 MB | 40 | The same, with a checksum. 12 lie, 6 have no old copy, and 6 are restarted |
| `stale-seal` | 24 | 40 MB | 40 | The seal is last night's, and 5 lie |

## One machine

### The latest runs

These 24 scenarios ran once at `e364c2c`, each on its own seed, on 32 cores with disks in memory, and with `--read-twice never`. The other four are under [What the mends cost](#what-the-mends-cost).
Every copy was exact, and every limit on reads, traffic and memory held. **Three of the 24 missed their limit on time.** None was run again.
A time is void, and in brackets, if the host withheld more than a tenth of the processors.

| The machine | Scenario | Over floor | Shares |
|---|---|---|---|
| Idle | `thousand`, `fast-links` | 1.19, 1.11 | 0.71, 0.75 |
| | `ten-gigabit` | **2.06, a miss** | 0.70 |
| Two fleets at once | `wrong-timers`, `four-million-chunks` | 1.15, 1.08 | 1.19, 0.72 |
| Three at once | `liars-declared`, `liars-silent`, `vault-bound` | 1.19, 1.33, 1.17 | 17.0, 66.4, 1.14 |
| Three at once, just booted, 17 to 19% withheld | `checksum-quiet`, `checksum-needles`, `checksum-collusion` | **(1.99, a miss), (2.24, a miss),** (2.03) | 0.66, 2.35, 2.18 |
| Shared with tests | `smoke`, `partitions`, `uneven-links` | 1.30, 1.12, 1.18 | 0.85, 0.96, 0.72 |
| | `small-fleet`, `large-pieces`, `lossy-regions` | 1.07, 1.06, 1.05 | 0.71, 0.72, 0.71 |
| | `restarts`, `stutter` | 35 s, 20 s | 0.73, 3.60 |
| | `liars-majority`, `stale-seal`, `genome-text` | 0.99, 0.48, 0.38 | 6.0, 6.0, 0.71 |
| | `second-night-sealed`, `second-night-rough` | 0.13, 0.31 | 0.08, 2.35 |

**`ten-gigabit` takes 2.1 floors, where `d013375` took 1.7** and `0790001` took 3.5; the limit is 1.25. The three figures are from different days and machines, so they do not show that
it has become faster. It also misses its limit of 3 core-seconds for each GB, with 3.7.

### The rebuilt core

On a quiet machine, `769dafa` took turns with `d013375`. All of these held, but **the rebuilt core is about 5% slower on `thousand`,** and takes 20 to 22 MiB for 13 to 16:

| Over floor | `d013375` | `769dafa` |
|---|---|---|
| `thousand` | 1.23 (5% withheld), 1.11, 1.11 | 1.16, 1.17, 1.16 |
| `slow-looks-dead` | 1.12, 1.12, 1.12 | 1.13, 1.13, 1.16 |

### The latest runs of the first core

Each scenario ran once on its own seed at each of three commits, each on a different 32-core machine; the newest machine is the fastest.
Small fleets ran two or three at a time. **At `2536d49` all 18 held.** Before that, 17 and 16 did.

| Scenario | `2536d49`: over floor | Shares | `f2c2511`: over floor | Shares | `c057b03`: over floor | Shares |
|---|--:|--:|--:|--:|--:|--:|
| `quiet` | 1.06 | 0.72 | 1.06 | 0.72 | **1.21, a miss** | 0.72 |
| `four-million-chunks` | 1.07 | 0.70 | 1.12 | 0.70 | 1.11 | 0.70 |
| `vault-bound` | 1.16 | 1.14 | 1.17 | 1.12 | 1.17 | 1.16 |
| `wrong-timers` | 1.07 | 1.25 | 1.07 | 1.25 | 1.07 | 1.30 |
| `partitions` | 1.12 | 0.81 | 1.16 | 0.81 | 1.14 | 0.85 |
| `restarts` | 36 s | 0.74 | 37 s | 0.73 | 36 s | 0.73 |
| `uneven-links` | 1.16 | 0.72 | 1.18 | 0.72 | 1.25 | 0.72 |
| `smoke` | 1.52 | 0.85 | 1.15 | 0.81 | 1.18 | 0.83 |
| `checksum-quiet` | 1.08 | 0.66 | 1.09 | 0.66 | 1.08 | 0.66 |
| `checksum-needles` | 1.12 | 2.26 | 1.21 | 2.21 | 1.46 | 2.34 |
| `checksum-collusion` | 1.07 | 1.78 | 1.10 | 1.68 | 1.10 | 1.20 |
| `liars-declared` | 1.08 | 17.0 | 1.09 | 17.3 | 1.09 | 17.2 |
| `liars-silent` | 1.28 | 66.4 | 1.32 | 66.3 | 1.27 | 66.3 |
| `liars-majority` | 0.97 | 6.0 | 0.98 | 6.0 | 0.97 | 6.0 |
| `fast-links` | 1.04 | 0.70 | 1.04 | 0.71 | 1.03 | 0.70 |
| `thousand` | 1.10 | 0.71 | 1.17 | 0.79 | **1.26, a miss** | 0.71 |
| `slow-looks-dead` | 1.12 | 1.12 | 1.14 | 1.12 | 1.25 | 1.08 |
| `three-hundred-liars` | 1.33 | 20.6 | 1.39 | **31.1, a miss** | 1.39 | 22.8 |

- **`three-hundred-liars` missed its limit of 28.2 shares at `f2c2511`, and again at `9ffc984`, with 28.9.** Peers that were short of processors suspected honest ones.
  The faster machine hides that, so the mend was measured on 11 of its cores: 22.5 to 25.6 shares, against 27.2 to 33.6 before. On 9 cores it still misses; see [starved-fleets](starved-fleets.md).
- `smoke` varies: it has taken 1.15 to 1.66 of its floor in the runs on this page.
- At `c057b03`, `quiet` ran beside two other fleets with the machine 83% busy, and the host withheld 2,137 core-seconds during the three runs that included `thousand`.
  Alone, and taking turns with `b5bc4eb` on three new seeds, `thousand` took 1.11, 1.10 and 1.13 against 1.11, 1.12 and 1.20. For `quiet` alone, see [the baseline](#against-the-baseline).

### Three seeds each

Commit `4a33417`, on each scenario's own seed and two new ones, on a 32-core machine whose memory had been written once beforehand, since its first use is slow.
The last four scenarios ran alone, and the others two or three at a time.
**All 54 runs held** their limits on bytes, reads, time, traffic and memory, as all 54 had at `8cfc8e2`. Eight scenarios were run again after two later fixes, at `6390553`, and held.

| Scenario | Peers | Worst over floor | Most shares | At `6390553` |
|---|--:|---|--:|---|
| `quiet` | 200 | 1.07, 1.07, 1.06 | 0.72 | 1.06 |
| `four-million-chunks` | 50 | 1.06, 1.06, 1.23 | 0.70 | not run |
| `vault-bound` | 200 | 1.15, 1.17, 1.13 | 1.16 | not run |
| `wrong-timers` | 200 | 1.07, 1.07, 1.06 | 1.25 | not run |
| `partitions` | 200 | 1.13, 1.13, 1.12 | 0.87 | not run |
| `restarts` | 40 | all are disturbed; 36 s | 0.74 | 37 s |
| `uneven-links` | 200 | 1.17, 1.16, 1.16 | 0.72 | not run |
| `smoke` | 12 | 1.16, 1.47, 1.46 | 0.85 | 1.66 |
| `checksum-quiet` | 200 | 1.08, 1.08, 1.09 | 0.66 | not run |
| `checksum-needles` | 200 | 1.18, 1.15, 1.09 | 2.38 | 1.20 |
| `checksum-collusion` | 200 | 1.14, 1.08, 1.08 | 2.38 | 1.15 |
| `liars-declared` | 200 | 1.08, 1.08, 1.08 | 17.4 | 1.08 |
| `liars-silent` | 200 | 1.21, 1.32, 1.29 | 66.7 | 1.35 |
| `liars-majority` | 12 | 0.98, 0.97, 0.97 | 6.0 | 0.97 |
| `fast-links` | 12 | 1.10, 1.17, 1.07 | 0.70 | not run |
| `thousand` | 1,000 | 1.12, 1.10, 1.10 | 0.71 | not run |
| `slow-looks-dead` | 800 | 1.12, 1.12, 1.13 | 1.19 | not run |
| `three-hundred-liars` | 800 | 1.29, 1.30, 1.28 | 23.3 | not run |

In the first runs of this table, 2.2 copies crossed between regions on `quiet`, where 2 is the least; 7.2 on `thousand`;
7.1 on `slow-looks-dead`, whose worst peer read 1.15 shares; and 13.4 on `three-hundred-liars`.

On `quiet` the slowest peer is within 2% of the median. In the lab, killing the busiest tenth of the uploaders, or a region's importers,
[adds under 1%](not-waiting.md).

**Thin margins and misses.**
- Reads in `three-hundred-liars` vary from 20 to 26 shares, and the limit is 28.2. Some runs of earlier commits were stopped at 35 s;
  by then one had read 28.1 and another 31.2. Just before `412d6b2`, one run on a busier machine missed with 35.8, and an earlier build there read 30.6.
- Peers that are short of processor time suspect each other, and read more. At `8cfc8e2`, on a virtual machine that was getting only two thirds of its
  processors' time, `thousand` took **1.43 times the floor and 1.05 shares**, and missed both limits. It also took about 1.4 when fourteen
  other programs kept the processors busy for its first seconds. On freshly booted machines, where the first use of each page of memory is slow, older code took 1.26 to 1.62.
- Two harsher mixes of [uneven links](uneven-links.md) took 1.54 and 1.59.
- Two scenarios were faster at `a381487`: `liars-silent` took 1.22 to 1.24, and `three-hundred-liars` 1.25 in one run. We have not found out why.

**Worse runs of earlier commits.**
- At `a381487`, on 8 cores, `uneven-links` missed on one seed of three (1.33). `smoke` took up to 3.13, `checksum-needles` 1.40 and `checksum-quiet` 1.22.
- Before that, `liars-declared` missed in about half of some forty runs on 8 cores, with up to 1.84 times the floor and 24 shares, partly because of [a bug](stragglers.md).
  `fast-links` once took 1.59, as the first run on a fresh machine.
- At `65ce0c8` up to 263 honest peers of `three-hundred-liars` exited, in 4 runs of 8, because [the machine ran out of threads](claims-at-scale.md#the-machine-ran-out-of-threads). That is fixed.
- At `c29c63d`, `thousand` took 1.22 and 1.78, the second because [peers dialled too many neighbours](uneven-links.md#what-it-cost-an-even-fleet).

## 300 liars of 800, with all attacks at once

`mete-lab run scenarios/attack-800.json`, unchanged, on 32 idle cores with disks in memory, one run each, once [steps were bounded](bugs/junk-claims-freeze-peer.md).
All 500 honest copies were exact each time. **Three of the four missed the scenario's goal of two floors,** and no other limit.

| Flags | Last done | Floors: median, worst | Worst reads, shares | Memory, MiB | Processors busy |
|---|--:|--:|--:|--:|--:|
| `--publishes seal` | 59 s | 1.43, 1.48 | 1.39 | 46 | 57% |
| none, so a checksum | 206 s | 4.23, 5.15 | 10.5 | 103 | 79% |
| `--publishes nothing` | 416 s | 3.49, 10.40 | 131 | 78 | 62% |
| `--publishes nothing --attack bloat` | 250 s | 5.94, 6.25 | 135 | 75 | 92% |

In the third, 494 were done at 160 s. We have not traced what held the last six. The lab turned away 0.3 to 2.6 million dials a night for want of open files.

Three of them were run again at 1fd57f3, once handshakes were paced. The quorum night took 157 s (3.58, 3.93), and `bloat` 223 s (5.31, 5.57).
**The checksum night did not end:** 494 were done at 200 s, five more by 550, and [one was at 68%](bugs/straggler-crawls-among-liars.md) at the deadline of 600.
After a mend, at 272d0e2, it ended in 172 s (3.59, 4.30) with 500 exact copies. That is one run.

We then [traced the straggler](bugs/straggler-crawls-among-liars.md), and mended it. These are the nights that followed. **Each ended with 500 exact copies, and each missed the goal of two floors.**
The first four ran with a log of links and dials patched in.

| Code | Flags | Last done | Floors: median, worst | Dials turned away, millions |
|---|---|--:|--:|--:|
| de096ca, before the mend | none, so a checksum | 177 s | 4.10, 4.41 | over 1.1 |
| de096ca with the mend | none | 150 s | 3.24, 3.74 | 1.3 |
| | `--publishes nothing` | 156 s | 3.58, 3.91 | 1.2 |
| | `--publishes nothing` | 117 s | 2.80, 2.92 | 0.6 |
| 499f1f9 | none | 161 s | 3.59, 4.03 | 1.3 |
| | none | 142 s | 2.99, 3.55 | 1.2 |
| | none | 134 s | 2.72, 3.36 | 1.1 |
| | none | 152 s | 3.57, 3.79 | 1.5 |
| | `--publishes seal` | 94 s | 1.38, 2.36 | 0.5 |
| | `--publishes nothing` | 128 s | 2.81, 3.21 | 0.7 |
| | `--publishes nothing --attack bloat` | 219 s | 5.23, 5.47 | 0.2 |

Under the seal, 498 were done at 70 s; we did not trace the last two. The straggler was rare before, so these runs alone would not show that it is gone: the tests in its entry do more for that.

At e9fd80d each of the four was run once more, and ended with 500 exact copies. The seal night met the goal (58 s, 1.44 floors at worst). The checksum night (159 s, 3.97),
the quorum night (120 s, 3.01) and `bloat` (204 s, 5.11) missed it. So it went at 0b7dbf6: 66 s (1.64), 169 s (4.22), 126 s (3.15) and 220 s (5.50).
And at 2b0eb1c: 67 s (1.67), 173 s (4.32), 115 s (2.87) and 206 s (5.15).

## What the mends cost

The outside harness played `0790001` and `9868af7` in turn, three times each, on 32 cores with disks in memory, and with `--read-twice never`. All 24 runs kept their limits, and every copy was exact.
**Time and reads did not change measurably. A peer takes 9 to 17% more processor time, and up to 10 MiB more memory.** Later commits were not timed.

| Scenario | Commit | Worst over floor, in the order run | Worst shares | Core-seconds for each GB, median | Most MiB |
|---|---|---|---|--:|--:|
| `quiet` | `0790001` | 1.06, 1.06, 1.06 | 0.72 | 11.1 | 13 |
| | `9868af7` | 1.06, 1.06, 1.07 | 0.72 | 12.3 | 21 |
| `slow-looks-dead` | `0790001` | 1.16, 1.15, 1.13 | 1.12 to 1.15 | 43.1 | 22 |
| | `9868af7` | 1.17, 1.14, 1.13 | 1.09 to 1.12 | 50.5 | 32 |
| `three-hundred-liars` | `0790001` | 1.30, 1.29, 1.34 | 19.8 to 21.3 | 54.4 | 20 |
| | `9868af7` | 1.30, 1.32, 1.30 | 20.3 to 20.5 | 59.2 | 28 |
| `second-night` | `0790001` | 0.05, 0.05, 0.05 | 0.71 | 3.1 | 23 |
| | `9868af7` | 0.05, 0.05, 0.06 | 0.71 | 3.4 | 30 |

The host withheld at most 1% of the processors. Nothing else ran, except that the next fleet of 800 was being set up during `second-night` and the end of `quiet`.

A real disk pays more, for [the last pass](../docs/design/storage.md#the-last-pass): a night with no change took 2.5 s for 2 GB, where it took 0.05.
For [40 GB](#a-tree-of-40-gb), at 9d17dc6, the pass took at most 16 and 25 s on a disk that gives 2 GB/s. [The changelog](../CHANGELOG.md#991d55c) has the other costs, such as reading twice.

## 300 mixed liars of 800

`mete-lab run scenarios/hostile-800.json` at `ae8d7d3`, on an idle 32-core machine that it kept 85% busy. Each liar draws two ways of lying at random.
Every peer [logged the pieces that it was sent](wiretap.md), and these were compared with the vault's bytes.
No honest peer was convicted. The scenario sets no limit on time or reads.

| Seed | Exact copies | Forged pieces from honest peers | From liars | Worst copies received (limit 1.5) | Liars convicted | Last done |
|--:|--:|---|---|--:|--:|--:|
| 1 | 500 | 0 of 855,123 | 4,852 of 161,694 | 1.43 | 129 | 134 s |
| 2 | 500 | 0 of 844,123 | 3,847 of 144,259 | 1.35 | 122 | 111 s |
| 3 | 500 | 0 of 857,357 | 6,191 of 165,397 | 1.42 | 115 | 115 s |
| 1, at `8cfc8e2` on another machine | 500 | 0 of 855,575 | 4,914 of 176,425 | 1.37 | 107 | 107 s |

## Against the baseline

The [first version that worked](baseline.md), `cd9b088`, and `5c1ad65` took turns on `quiet`, on an idle 32-core machine and three new seeds.

| | Baseline | `5c1ad65` |
|---|---|---|
| Worst over floor | 1.13, 1.14, 1.13 | 1.06, 1.06, 1.06 |
| The machine's processor time, s | 924, 859, 854 | 460, 439, 416 |
| Shares; copies between regions | 0.72; 2.2 | 0.72; 2.2 |

Earlier, the baseline and `734b0fc` took turns in the same way on an 8-core machine. Worst over floor:

| Scenario | Baseline | Later |
|---|---|---|
| `quiet` | 1.23, 1.24, 1.15 | 1.08, 1.06, 1.07 |
| `checksum-quiet` | 1.30, 1.21, 1.48 | 1.12, 1.12, 1.12 |
| `thousand` (`3e7cb90`; an idle 32-core machine, its own seed and two new) | 1.89, 1.44, 1.40 | 1.11, 1.11, 1.10 |

On `thousand` the machine's processor time fell from 3,698 to 2,258 s at the median.

## Against BitTorrent

libtorrent 2.0.8 with four neighbours and pieces of 128 KiB. It is given the piece hashes for free, and uses the vault as a web seed.

| Scenario | Cores | Time, s: theirs, ours | Shares | Copies between regions |
|---|--:|---|---|---|
| `quiet` | 32 theirs, 8 ours | 61.2, 53.3 | 6.61, 0.72 | 153, 2.2 |
| `quiet`, at half the rates | 8 | 144.5, 111.7 | 6.72, 0.72 | 139, 2.1 |
| `partitions`, at half the rates | 8 | 170.6, 169.6 | 7.35, 0.85 | 133, 2.7 |
| `vault-bound` | 8 | 192.5, 65.9 | 3.34, 1.14 | 102, 2.4 |
| `restarts` | 8 | 82.7, 35.7 | 1.86, 0.71 | 28, 2.1 |
| `fast-links`; their pieces 1 MiB | 32 | 15.0, 12.5 | 1.75, 0.70 | 7.0, 2.0 |
| `four-million-chunks` | 32 | 22.3, 21.6 | 4.21, 0.70 | 33, 2.1 |
| `wrong-timers`; they have no timer to set wrong | 32 | 61.2, 53.8 | 6.70, 1.21 | 105, 2.2 |
| `uneven-links`; worst over floor 2.40, 1.14 | 32 | 233, 206 | 11.9, 0.72 | 177, 2.6 |
| `thousand`; their pieces 32 KiB | 32 | none done at 200, 93.8 | 17.0 by then, 0.71 | 420 by then, 7.1 |
| `slow-looks-dead`; likewise | 32 | none done at 200, 151 | 14.0 by then, 1.15 | 435 by then, 7.2 |
| `smoke`, the median of five | 8 | 4.6, 4.5 | 5.31, 0.85 | 6.1, 2.0 |

`smoke` is a [draw on time](not-waiting.md); before that work mete took 9.5 s. In the first three rows, and at 800 and 1,000 peers, libtorrent had the
processors 91 to 100% busy, so those say little of its time on real links. Its piece sizes other than 128 KiB are our guesses.
mete's figures in the first five rows are from older code, and in the next six from `8cfc8e2`. Kraken and Dragonfly were not run.

## Pieces of their true size

Most scenarios above have pieces of 2 to 30 KB, and the 40 GB archive has 640. With those `d013375` was
slower than libtorrent. Long pieces now travel [in parts](true-pieces.md). Each figure is one
run's worst over floor, on 32 cores that were under half busy, some of them side by side. `d013375`
forces cubic; the others had the host's BBR. A star marks a run from earlier that day; libtorrent's on `small-fleet` had 150 MB.

| Scenario | `d013375` | Now | libtorrent |
|---|---|---|---|
| `large-pieces`: 36 peers, 500 MB at 100 Mbit/s, pieces of 620 KB | 1.30\*, 1.36\* | 1.05 | 1.10\* |
| `small-fleet`: 15 peers, 200 MB at 50 Mbit/s, pieces of about 250 KB | 1.31 | 1.09 | 1.09\* |
| `lossy-regions`: the same, 150 ms apart, with 0.5% loss between regions | 2.19 | 1.05 | 1.08\* |
| `quiet`, whose pieces are short | 1.07 | 1.07 | |

A later series lost 15 to 20% of its processor time to other tenants, which voids its times by the harness's rule.
It is here because mete suffered from that, and libtorrent, at the same moment, did not. All three runs of `small-fleet` missed.

| With processor time stolen | `d013375` | Now | libtorrent |
|---|---|---|---|
| `small-fleet` | | 1.15, 1.17, 1.17 | 1.06 |
| `lossy-regions` | | 1.13, 1.13 | 1.08 |
| `fast-links` | 1.06 | 1.03 | |
| 8 peers, 800 MB at 200 Mbit/s, pieces of 8 MB | 1.54, in 449 MiB | 1.19, in 252 MiB | |

`lossy-regions` has not been run with cubic since, and will be slower on hosts that use it.

## Real machines

Virtual machines with one core and one peer each, in three regions 70, 140 and 200 ms apart. Links are capped at 200 Mbit/s and the
dataset is 1 GB, so the floor is 40 s. The vault takes 100 ms to answer, and has machines of its own in each region. Traffic goes
through tunnels with an MTU of 60,000, and processors differ by up to a factor of two. Each row is one run, newest first within its night.
Times and shares are those of the worst honest peer that was left undisturbed. Reads come from the vault's meter, and copies are checked by SHA-256.

| Night, and its goal | Peers | Commit | Worst over floor | Shares | Copies between regions |
|---|--:|---|---|--:|--:|
| quiet: 1.2, and 5 copies | 203 | `4a33417` | 1.09 | 0.70 | 2.03 |
| | 203 | `c29c63d` | 1.07 | 0.70 | 2.03 |
| | 30 | `a9a070f` | 1.08 | 0.70 | 2.01 |
| | 30 | `1f3d7c1` | 1.10 | 0.70 | 2.01 |
| | 184 | `1df3856` | 1.12 | 0.70 | 2.05 |
| | 30 | earlier, not noted | 1.10 | 0.70 | 2.05 |
| 30% killed, paused or losing power, about a third each: 1.4, and 1.5 shares | 203 | `4a33417` | 1.21 | 1.05 | 2.07 |
| | 203 | `c29c63d` | 1.09 | 0.73 | 2.05 |
| | 30 | `a9a070f` | 1.20 | 0.90 | 1.90 |
| | 30 | `1f3d7c1` | 1.20 | 0.93 | 1.91 |
| | 184 | `1df3856` | 1.21 | 0.88 | 1.85 at least |
| 3 in 8 are mixed liars, no hash: 2 | 203 | `4a33417` | 1.42 | 24.5 | 2.84 |
| | 203 | `c29c63d` | 1.28 | 24.6 | 2.64 |
| | 30 | `a9a070f` | 1.23 | 8.51 | 0.32 |
| | 30 | `1f3d7c1` | 1.20 | 8.50 | 0.68 |
| | 184 | `1df3856` | 1.92 | 24.3 | 1.86 |
| 3 in 8 are mixed liars, a checksum: 2 | 203 | `4a33417` | 1.71 | 2.84 | 4.30 |
| | 203 | `c29c63d` | 1.88 | 3.35 | 3.84 |
| | 30 | `a9a070f` | 1.67 | 1.79 | 3.06 |
| | 30 | `1f3d7c1` | 1.68 | 1.61 | 3.71 |
| | 184 | `1df3856` | **not done at 2.1**, when it was stopped | 2.82 by then | 5.82 |

![Times and reads of each peer, at 203 peers (`c29c63d`) and at 184](performance/machines.png)

**There has been no run above 203 peers.** We asked four times for 1,000 machines and once for 500, and could not get them, so the goals are not shown at that size.
Nor has there been a run with 2 GB, or of any commit after `4a33417`.

At 203 peers every goal held in both series, taking the time as above. Every honest peer that was not killed for good had an exact copy, none was convicted, and none took more than 68 MiB.

- **The crash night** at `4a33417` is harder than the earlier ones. The vault paced each reader, and the victims were hit at 6 s with about 0.27 of their 0.7 shares read, so their work was really taken over.
  The fleet read 1.02 copies. The 20 that lost power were restarted at 30 s and done by 67 s (1.68 floors); the 20 that were paused woke at 44 s and were done by 80 s (2.01). Neither kind read a saved chunk again.
  At `c29c63d` the faults came after the victims had read their shares.
- **The checksum night** went from 1.88 to 1.71 once [pieces that liars hold up](checksum-rounds.md) got spare readers. It may still miss its goal at 1,000. In the simulator, nights
  with a long run of liars at the head of one order take up to 2.3.
- **The night with no hash** went from 1.28 to 1.42, and processor time rose by half or more on all four nights. But the second set of machines was slower:
  they took half as long again to hash a file. One run cannot tell whether the machines or the code made the difference.

The run at 184 peers used those of 200 machines that started properly. It came before the work on processor cost, windows and
[liars that withhold](withholders.md). Those that lost power had exact copies at 59 s. The paused ones woke at 45 s, and were stopped at 72 s,
before they had finished. No honest peer was convicted, there or at 30 peers.

In the lab, with 18 peers at 200 Mbit/s, adding the same round trips and the same slow vault took the worst peer from 1.07 to 1.10.

## A tree of 40 GB

This first night once [took 347 MiB](naming-the-data.md#measured). It was run again at 9d17dc6, to `done`, with the same set-up: three peers and nginx on the loopback of an
idle machine of 32 cores, a thousand files of 40 MB, and the checksum rule. One copy is on a virtual disk with ext4, and two are in memory.

    RULES=checksum NIGHTS=1 scenarios/one-file-changed.sh ./mete 40 /disk/a /dev/shm/b /dev/shm/c

The script's files are nearly all zeros, so a second run gave them random bytes: one file's, under a thousand names. Each row is one run. Memory is the peak resident size.

| Files | Night | Done: on the disk, in memory | MiB: on the disk | In memory | Read from the disk |
|---|---|--:|--:|--:|--:|
| zeros | the first | 119 s, 99 s | 180 | **201**, 181 | 93 GB |
| | one small file changed | 70 s, 28 s | 127 | 164, 159 | 80 GB |
| random | the first | 86 s, 60 s | 193 | 189, 188 | 96 GB |
| | one small file changed | 61 s, 27 s | 129 | 160, 160 | 80 GB |

Each night the three digests agreed. At the end `sha256sum` held the random copy on the disk to the vault's sums; the other five had only mete's own check of them.
A first night under the other rules has not been measured.

**The last pass** is most of the time from a peer's start of work to `done` on the second night. On the disk that was 25 and 16 s, where `dd` with direct reads took 18 and 19 s for the same files.
The 43 and 45 s before it went to a first reading of the copy. This disk gives 2 GB/s; at 200 MB/s each reading would take 200 s.

## The true size, and the processor

Two peers synced 40 GB in 4 million chunks, one on ext4 and one in memory; the machine had room for no more. One was killed half-way, and was reading again
0.2 s after its restart. Both copies were exact, and their peak memory was 108 and 54 MiB. An earlier run, before reads waited for a
slow disk, took 187 and 272 MiB.

The table gives core-seconds, user and system, for each GB received and passed on under the crash rule, at up to 2 Gbit/s. **The goal of 2.5 is missed in every set-up.**
The commits took turns, on 10 cores of a machine that was heavily loaded with other work.

| Set-up | `1e534b4` | `48382ae` |
|---|---|---|
| `fast-links`: 12 peers, disks in memory, with the harness's router and shaper | 3.66, 3.51, 3.64 | 2.93, 3.17, 3.16 |
| The same on all 32 cores of that machine when idle, and `8cfc8e2` on the right | 5.24, 5.18 | **4.39, 4.28** |
| Loopback, 12 peers, disks in memory | 3.19, 3.24, 3.46 | 3.09, 2.66, 3.01 |
| Loopback, 6 peers, all on one ext4 disk | 4.22, 4.31, 4.85 | 3.49, 3.36, 4.03 |

The machine's state matters as much as the code: on `fast-links` the older code has also taken 4.2 and 4.9. About three quarters of what is left is the kernel
and AES-GCM; see [processor-cost](processor-cost.md). The other rules, and any file with a checksum, add about 0.7 for each pass of SHA-256.
A finished or waiting peer uses 0.3% of a core. [journal/scaling.md](scaling.md) has what grows with the fleet.
