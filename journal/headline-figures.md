# One table of figures, beside the older builds and the rivals

The performance page had grown to 53 rows from seven rigs and many commits, and only a few could be repeated from this repository.
[That page is kept](performance-before-the-last-round.md). [The manual](../docs/performance.md) now leads with one table, and `bench/run.sh` repeats it.

## The older builds and the rivals

These ran on an idle machine with 32 AMD EPYC cores. Each figure is one run, and every copy was exact.
[performance-history](performance-history.md#the-outside-harness) describes the outside harness.

| Harness scenario | Program | Floors | Shares | Core-s/GB | Processors busy; stolen |
|---|---|--:|--:|--:|---|
| `slow-looks-dead` | 991d55c | 1.14 | 1.12 | 47 | 35%; 0% |
| | cd9b088 | 1.22 | 1.15 | 94 | 66%; 1% |
| `three-hundred-liars` | 991d55c | 1.30 | 20.2 | 58 | 50%; 0% |
| | cd9b088 | 1.80 | 38.2 | 154 | 81%; 0% |
| | libtorrent, pieces of 128 KiB | 1.52 | 107 | 102 | 100%; 0% |
| `line-rate` | The bare relay | 2.32 | 0.77 | 2.95 | 59%; 11%, so void |
| | 991d55c | 6.13 | 0.70 | 5.64 | 26%; 4% |
| | cd9b088 | 4.38 | 0.70 | 4.84 | 23%; 6% |
| | libtorrent, pieces of 4 MiB | 11.51 | 1.95 | 4.39 | 5%; 0% |

The harness's libtorrent has one disk thread and short queues, which suits slow links. `bench/torrent.py` is set up for fast ones, and took 3.8 to 5.3 floors
on the same case in `bench/one-file.sh`. The manual gives that figure, as it is the better one.

libtorrent was not run again on `slow-looks-dead`. In [an earlier trial](performance-history.md#against-bittorrent), with pieces of 32 KiB, no peer was done after 200 s.
The older builds were given 100,000 files and not a million, and did not play the lab's nights again. Kraken and Dragonfly were not run.

## The script

Every case of `bench/run.sh` was run once, by itself. `deep`, `many` and `after` had 6eca4d08 on the idle machine. The others had aff88238 on 32 shared Intel Xeon cores.

| Case | mete | Beside it |
|---|---|---|
| `wide` | 1.20 floors and 1.00 copies read; with churn 1.45 and 1.03 | |
| `deep` | 2.72 floors; 3.51 and 2.68 just before | libtorrent 5.02; 51a01f6f 2.72 to 2.88 |
| `many`, first night | 50.8 s, 736 processor seconds, 488 MiB | `rsync -c` 50.6, 185, 47 |
| `many`, 1% changed | 44.9 s, 640, 489 MiB | 25.1, 41, 44 |
| `down` | 1.19 floors, 1.31 shares. The lab turned away 3,775 dials | |
| `liars` | 1.23, 1.76 and **2.00**, just over its limit; 1.29, 5.50 and 118 shares | |
| `after` | 5.1 s, on a host that withheld processors. The source sent 1.11 copies | rsync 1.8 s and 0.82; 991d55c 7.4 s; cd9b088 55 s; libtorrent 56 s |

With no hash at the source, mete must read a whole copy to find what changed. rsync's daemon reads the file there, once for each peer.

## Every scenario of the harness

**In every run below each copy was exact, and each limit on reads, traffic and memory held.** A time in bold missed its limit. Times are floors, with how busy the whole machine was.

The *early* runs are of fc0527e2, and the *final* ones of aff88238, on the shared machine. To save time, most final runs went two at once on 16 cores, while tests ran there too.
That was a mistake, since mete lowers its own priority: eight missed their times. Those eight and three more were then run once more, one at a time. The last three columns are of the first final run.
991d55c's figures are [those on record](performance-history.md#one-machine).

| Scenario | 991d55c | Early | Final | Final, alone | Shares | Copies between regions | MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| `checksum-collusion` |  | 1.28 (69%) | 1.76 (93%) |  | 4.18 | 4.24 | 28 |
| `checksum-needles` |  | 1.24 (75%) | 1.60 (92%) |  | 4.02 | 10.48 | 28 |
| `checksum-quiet` |  |  | **1.34** (89%) | 1.08 (34%) | 0.66 | 2.63 | 24 |
| `fast-links` | 1.11 |  | 1.07 (69%) |  | 0.70 | 2.00 | 91 |
| `followers` |  | 1.22 (52%) | 1.29 (91%) |  | 0.72 | 2.23 | 23 |
| `four-million-chunks` | 1.08 |  | 1.07 (47%) |  | 0.72 | 2.03 | 39 |
| `genome-text` | 0.38 | 0.38 (70%) | **0.50** (100%) | 0.38 (33%) | 0.71 | 0.71 | 34 |
| `join-churn` |  | 1.23 (69%) | 1.33 (90%) |  | 0.86 | 2.70 | 21 |
| `join-paused` |  |  | 0.60 (99%) |  | 1.72 | 3.20 | 22 |
| `large-pieces` | 1.06 |  | 1.12 (44%) | 1.06 (25%) | 0.72 | 1.97 | 55 |
| `liars-declared` | 1.19 | 1.10 (70%) | **1.92** (100%) | 1.08 (38%) | 15.98 | 0.95 | 30 |
| `liars-majority` | 0.99 | 1.00 (56%) | 1.03 (97%) |  | 6.00 | 0.00 | 13 |
| `liars-silent` | 1.33 |  | **2.31** (100%) | 1.21 (48%) | 66.69 | 0.74 | 37 |
| `lossy-regions` | 1.05 | 1.13 (77%) | 1.13 (96%) | 1.12 (9%) | 0.71 | 2.07 | 29 |
| `partitions` | 1.12 |  | 1.16 (99%) |  | 1.03 | 2.67 | 21 |
| `quiet` | 1.06 | 1.07 (67%) | **1.21** (75%) | 1.08 (80%) | 0.72 | 2.26 | 20 |
| `racks` |  |  | **1.67** (100%) | 1.11 (89%) | 0.71 | 2.30 | 24 |
| `restarts` | 35 s | 41 s (34%) | 42 s (99%) |  | 0.84 | 2.19 | 22 |
| `second-night` | 0.05 | 0.13 (98%) | 0.07 (93%) |  | 0.71 | 0.03 | 40 |
| `second-night-rough` | 0.31 | 0.27 (63%) | **0.67** (79%) | 0.28 (64%) | 3.18 | 0.56 | 49 |
| `second-night-sealed` | 0.13 | 0.08 (84%) | 0.09 (59%) |  | 0.08 | 0.04 | 33 |
| `small-fleet` | 1.07 | 1.05 (42%) | 1.07 (35%) |  | 0.71 | 1.97 | 36 |
| `smoke` | 1.30 | 1.10 (58%) | 1.12 (98%) |  | 0.81 | 2.02 | 14 |
| `stale-seal` | 0.48 | 0.35 (62%) | 0.39 (99%) |  | 5.98 | 0.03 | 25 |
| `stutter` | 20 s | 18 s (9%) | 19 s (98%) |  | 3.81 | 0.66 | 21 |
| `thousand-exit` |  |  | 1.33 (64%) |  | 0.73 | 17.39 | 23 |
| `trusted-members` |  |  | 1.23 (93%) |  | 0.72 | 2.12 | 31 |
| `uneven-links` | 1.18 |  | 1.23 (77%) |  | 0.72 | 2.69 | 20 |
| `vault-bound` | 1.17 |  | 1.19 (93%) |  | 1.16 | 2.47 | 21 |
| `wrong-timers` | 1.15 |  | 1.24 (89%) | 1.13 (19%) | 1.25 | 2.31 | 20 |
| `zones` |  |  | **1.53** (100%) | 1.07 (29%) | 0.71 | 2.31 | 23 |

The other nine ran on the idle machine.

| Scenario | Commit | Result | 991d55c |
|---|---|---|---|
| `slow-looks-dead` | 6eca4d08 | **1.52,** void with 37% stolen; 1.01 shares. The early run took **1.49** at 92% busy | 1.14 |
| The same | ae825b9b | 1.16 with 1% stolen; 1.15 shares. It held. One run before it was cut off by our own timeout, with no result | 1.14 |
| `three-hundred-liars` | 6eca4d08 | 1.35 with 8% stolen; 18.7 shares. The early run took 1.36 | 1.30; 20.2 shares |
| `thousand` | 8614dd2c | [1.16](thousand-start.md) | 1.19 |
| The four `line-rate` scenarios, `ten-gigabit` and `mixed-speeds` | 1973a0f3 | See [the closing runs](level-with-the-relay.md#closing-runs). **`ten-gigabit` missed,** as did `line-rate-sealed` with 991d55c's seal. `mixed-speeds` held in [a later run](level-with-the-relay.md#one-more-series) | |

## What is worse than with 991d55c

The goal was that no scenario is over 3% slower. **It is missed,** and no cause was traced.

- `lossy-regions` took 1.08 and 1.09 in turn with 991d55c's 1.06 and 1.05, and 1.12 to 1.13 in three other runs. 5224fb4 took 1.30 and 1.09, so this is older than the new data path.
- `restarts` took 41.3 and 39.7 s in turn with 991d55c's 37.1 and 37.1. The worst peer read 0.89 and 0.80 shares, for 0.75 and 0.73. 51a01f6f took 42.0 and 38.8 s.
- `three-hundred-liars` is 4% slower, though neither of its runs had the whole machine.
- `uneven-links`, `partitions`, `liars-majority` and `second-night` were also over 3% slower in their final runs, on a busy machine.
- Nights with a checksum and forgers read more: 3.7 to 4.2 shares among 200 peers, for 2.2 to 2.4, and 3.2 for 2.35 in `second-night-rough`. Their limits are 7 and 8.

## Fleets of 800 after the new scheduler

Each row is one run of `mete-lab run` at b4e59a5a, on 32 AMD EPYC cores that ran nothing else. Every honest copy was exact.

| Scenario | Median and worst floors | Worst shares | Copies read | Copies between regions | Most MiB | Processors busy |
|---|--:|--:|--:|--:|--:|--:|
| `thirty-percent-down` | 1.15, 1.16 | 1.26 | 1.05 | 9.5 | 64 | 47% |
| `attack-800`, with a seal | 1.31, 1.32 | 1.39 | 0.95 | 17 | 68 | 76% |
| … with a checksum | 1.96, 2.00 | 5.24 | 4.6 | 74 | 86 | 79% |
| … with no hash | 2.05, **2.12** | 115.6 | 111 | 101 | 88 | 80% |
| `hostile-followers-800` | 1.56, **1.71** | 0.88 | 1.01 | 63 | 56 | 69% |

In the last run the processors waited 821 s for the host, which is 18% of their time. In the others they waited under 1%.

At e43d518c, `bench/run.sh wide` gave 1.19 floors on the quiet night and 1.27 with churn, against 1.20 and 1.45 below.

`deep` ran in turn with a45b5564, at 8f812173. A time limit cut off the first pair, and libtorrent's run with it.

| Build | Seconds | Floors | Core-seconds a GB | Seconds that the processors waited for the host |
|---|--:|--:|--:|--:|
| a45b5564 | 3.79, 8.83 | 2.96, 6.90 | 5.0, 6.1 | 7, 146 |
| 8f812173 | 4.60, 5.78 | 3.60, 4.52 | 5.6, 6.0 | 11, 286 with `after` |

The quiet pair suggests that the newer build is a fifth slower, which agrees with [`line-rate`](even-fleets.md). That was not traced. In `after` the first night took 1.09 floors, and the changed one 0.17.

## The figures of aff88238

mete is aff88238 or a commit close to it, and its floors count only links and the vault, so reuse can take less than 1. Each figure is one run, and each range covers two to five.

| Case | Command | mete | 991d55c | cd9b088 | Best rival | Goal |
|---|---|--:|--:|--:|--:|--:|
| Wide: 10,000 nodes ¹ | `wide` | 1.20 | – | – | – | 1.25 |
| … a third late and a fifth lost ¹ | `wide` | 1.45 | – | – | – | 1.5 |
| Deep: 4 GB to 4 peers at 25 Gbit/s ² | `deep` | **2.68–3.51** | 7.25–7.28 | 3.77–3.99 | libtorrent: 3.83–5.32 | 1.25 |
| Many: a million files to 3 peers | `many` | **50.8 s** | 59 s for a tenth ³ | 19 s for a tenth ³ | `rsync -c`: 50.6 s | As `rsync -c` |
| … 1% of them changed | `many` | 44.9 s | 113 s for a tenth ³ | 20 s for a tenth ³ | `rsync -c`: 25.1 s | |
| 800 peers, 30% down ² | Harness | 1.16 ⁶ | 1.14 | 1.22 | libtorrent: over 2.3 ⁴ | 1.3 |
| … with 70 to 200 ms between regions ² | `down` | 1.19 | Not run | Not run | – | 1.4 |
| 800 peers, 300 use every attack, a seal ² ⁵ | `liars` | 1.23–1.46 | 1.67 | – | – | 1.5 |
| … a checksum ² ⁵ | `liars` | 1.52–**2.21** | 4.32 | – | – | 2 |
| … no hash ² ⁵ | `liars` | 1.86–**3.15** | 2.87 | – | – | 2 |
| The night after: 60 peers, 1% of 240 MB new ² | `after` | 0.11 | 0.15 | 1.15 | rsync: 0.04 | 0.15 |

1. Simulated, with free disks and hashing for followers. A dash means that the program cannot run
   the case: the older builds have no followers, and the simulator and the lab's attacks speak only
   mete's protocol.
2. Scaled down. The deep case stands for 3 TB. The fleets of 800 move 20 to 40 MB at 3 or 4 Mbit/s.
3. For only 100,000 files, on 16 shared cores. bd063c0d takes 4.6 to 5.4 s for either night on 32 idle ones.
4. libtorrent was given the piece hashes, and filled the processors. With 30% down, no peer had
   finished when an earlier trial was stopped.
5. The fastest runs had the machine to themselves. In the slowest the host withheld 26 to 38% of the
   processors. 991d55c's figures were recorded just before that release, with its own lab.
6. Two runs that were short of processor time took 1.49 and 1.52.

Each command is a case of one script, which also runs the rival:

    sudo bench/run.sh deep                    # with no case, all of them
    sudo COMMIT=991d55c bench/run.sh deep

The disks were in memory. `wide`, `down`, one run of `liars` and cd9b088's `after` used Intel Xeon cores that other work
shared.
[The journal](headline-figures.md) has the results of all 40 of the harness's scenarios.

### Their misses

- **Deep takes over twice its floor.** One machine cannot fill four such links. Even a bare relay,
  which only encrypts, hashes, syncs and reads back, takes 2.3 to 3 floors in the harness, and mete
  takes 1.05 to 1.24 times as long, and once took 1.5, for a goal of 1.1. No fleet has run on 3 TB.
- **mete is not twice as fast as the best rival** in any row above. It is level with `rsync -c` on a
  million files, and takes four times the processor time, with 489 MiB for a peer. rsync is faster
  when little has changed. It needs a daemon at the source, which sends each peer its own copy.
- **Under every attack, 300 liars with no hash cost the worst peer 118 shares,** against 5 to 6 with a checksum and 1.3 with a seal.
- **1,000 peers with no faults take 1.18 to 1.22 floors** with bd063c0d, for a goal of 1.12, because on one machine the last
  starts 6 s late.
- **Some harness scenarios are over 3% slower than with 991d55c,** for causes not yet found. Lossy
  links between regions take 1.08 to 1.13 floors, up from 1.05. A fleet that is killed twice takes 40
  to 42 s, up from 37.

The journal also has [small jobs](beside-the-rivals.md) and
[trees](changed-nights.md) beside their rivals, and
[other fast links](level-with-the-relay.md), each with its misses.
