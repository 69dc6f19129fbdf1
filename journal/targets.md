# The targets since 991d55c, and what was reached

8 January 2027. This lists each target of the work that followed 991d55c. **A figure in bold is a miss.** Figures come from several commits, which the linked entries give, with the methods and the worse runs.
Most timings are from virtual machines whose hosts sometimes withheld processor time. We call that time *stolen*.

The aim was 1.25 floors, 1.5 with failures, and twice the best rival's speed, in three cases. Wide reaches its floors, but only in the simulator. Deep reaches them at 2 Gbit/s, and takes 1.3 to 1.5 at 10.
No machine that we had could carry 25. Many is about level with rsync. **None of the three is shown to be twice as fast as its best rival.**

## Wide

| Target | Reached | Cause of a miss |
|---|---|---|
| 10,000 simulated nodes: 1.25 floors; 1.5 with churn; 2 with a fifth hostile | 1.20; 1.45 to 1.49; 1.73 | |
| They read at most 1.25 copies, and as many enter a zone, or 1.5 with failures | 1.00 to 1.04; 1.07, 1.11 and 1.31 | |
| A follower's costs do not grow from 1,000 nodes to 10,000 | They are flat | |
| 2,000 real processes with churn, on one machine | Every survivor exact; 1.19 copies | |
| [10,000 real processes](ten-thousand-processes.md), with kills, a pause and a partition | All 8,004 survivors exact. 1.26 copies, but **1.60 to 1.69** with the partition | Probably both sides read the same parts. Not traced |
| 20,000 simulated nights with followers and seats | No promise broken. 6,000 more passed after the last changes to the core | |
| The outside checks and scenarios for fleets | [Their results](headline-figures.md) | |
| `thousand`: 1.12 floors | **1.16** | A peer takes 1.08, but [the last starts 6.5 s late](thousand-start.md) on full processors |

A zone with one member takes **1.56 to 1.59 floors,** since that member's uplink limits it.

## Deep

| Target | Reached | Cause of a miss |
|---|---|---|
| 1.25 floors at 25 Gbit/s | **2.5 to 3.5** | Four peers share one machine, on which the bare relay takes over two floors as well |
| [`line-rate`](level-with-the-relay.md): 1.1 times the relay's time, and no more processor time | 1.05, 1.10 and **1.50,** after **1.11 to 1.24** in an earlier series. Processor time: **1.09 to 1.20** | 6 to 25% was stolen, most in the slowest run. The extra processor time has no one large part |
| The same with a seal | 1.09, **1.13 and 1.22; 1.12 to 1.15.** With a seal of 991d55c, **2.4** | Not traced. An old seal fixes small pieces and SHA-256 |
| The same with a kill | 0.97, 1.05 and **1.14**; 0.87 to **1.07** | Not traced |
| The same with twelve peers | 1.04 to 1.07; 0.86 to 0.95 | |
| `ten-gigabit`: 1.25 floors and 3 core-s/GB | The time held in three runs of six; the worst was **1.36. 3.6 to 3.9** core-s/GB | Over half is the kernel's work on pages and sockets. The relay takes 4.0 to 4.2 |
| `mixed-speeds` holds | It does, at 1.16 floors | |
| [Two dozen machines](real-machines.md) at several Gbit/s; with a fifth losing power | At 2 Gbit/s, 1.13 to 1.23 floors; 1.29 to 1.39 | Their links carried only 1.8 to 5.1 Gbit/s |
| A disk of 125 MB/s: 1.15 times one write and one read | 1.02 to 1.09 | |
| 40 GB in four million chunks, in half of 991d55c's time | 20 to 21 s for two peers. At 8 GB, 4.4 s against 26.7 | 991d55c's run at 40 GB was cut short |
| 3 TB within 512 MiB | 384 MiB, for one peer, generated data and a disk that discards | |
| A job beside mete keeps 80% of its rate | 83 to 85%, but **61 to 76%** if the disk bounds it | The idle I/O class would starve mete's saves |
| No scenario is over 3% slower than with 991d55c | **Not so.** [The comparison](headline-figures.md) | Lossy links, restarts and 300 forgers are 3 to 13% slower. Not traced |

## Many

| Target | Reached | Cause of a miss |
|---|---|---|
| A million files to three peers, as fast as `rsync -c`, in 512 MiB | **50.8 s** against 50.6, in one run; 488 MiB. That is 11.8 times the time of 100,000, for a limit of 12 | It takes four times rsync's processor time |
| Half a million files in 256 MiB | 230 to 240. With 1% changed, **258 to 276,** and **269 to 294** for an agent. With a seal, **270** and **476,** before the last savings | [Two lists of 50 MiB](changed-nights.md) are held at once |
| A later night costs the listing, one read and the changes | **4.3 s for rsync's 2.2,** with 100,000 files | Two walks of the listing, and a link for each file |
| A listing without end is refused within 256 MiB | 153 to 166 | |
| An environment reaches twelve peers twice as fast as with rclone | 4.1 s against 39 on idle cores, and later 9.5 against 40 | |
| Each small job is as quick as its rivals allow | **19 of 26** rows in [one series](beside-the-rivals.md), and all but **three** in [the other](changed-nights.md) | Those entries give each cause. The worst is 100 peers on four cores |
| Kills and power cuts in a large tree lose nothing | None in 75 | |

The guard against [repeated answers](repeated-answers.md) cost small files about 23% more processor time. An unsealed tree whose files all have one size and one time is 2.3 times slower for it.

## Bad nights

| Target | Reached | Cause of a miss |
|---|---|---|
| [300 liars of 800](slowest-reader.md), with a seal: 1.5 floors | 1.24, 1.25, 1.46 | |
| With a checksum: 2 | 1.52, **2.02, 2.21** | 9% and 28% were stolen. And four nights in ten need a second step of passes |
| With no hash: 2 | 1.86, **2.33, 3.15**. At half the rates, 1.78 | 15% and 38% were stolen. Signatures and claims alone fill 1.77 floors of that machine |
| Against `bloat`: 2 | 1.74, 1.75, **2.12** | 15% was stolen |
| A quiet night with no hash: 17 shares | 15.8 at the median, but **21.2** for the worst of 800, in both runs. Among 200, 16.0 | Probably peers suspect each other while the processors are full. Not traced |
| An attacked night with a checksum: about 6 shares | 5.2 to 6.2 | |
| [Hashed parts](hashed-parts.md) cost about one copy | 1.00, from MinIO | |
| Liars and a frozen peer at 2.5 Gbit/s: 1.5 floors | 1.23 to 1.25 | |
| 20,000 simulated nights with liars | No promise broken in 21,027 | |

## The code and the manual

| Target | Reached | Cause of a miss |
|---|---|---|
| [The tests](quick-tests.md) in three minutes, and CI in twelve | 89 s and 534 s, on 32 idle cores. CI began with an empty build cache | |
| The tests pass on two cores | They did, in 13 minutes, at 51a01f6f or shortly before | |
| Moving the packages leaves the simulator's fingerprints | It did | |
| A README under 1,200 words, and a manual of about 10,000 | 1,100; 9,700, and 4,100 more in the list of errors and the glossary | |
| [A newcomer](newcomer-trial.md) follows the manual, without root | A model did, up to a nightly sync. Its one run of the tests failed in two, which are mended | |
| [Old copies](upgrades-tried.md) are taken up with no saved chunk read again | None in 160 fleets from 0790001 and 991d55c | |
| At most fifteen known issues, [each with a test](known-issues-rechecked.md) | Twelve. Two cases under the assumptions have no test | |
| [The outside checks](promises-checked.md#after-the-last-mends) pass on the last commit | At df5a6fb0, the last change of code, the promise check passed in 129 fleets, as did all 71 other checks. **The audit failed in one fleet of 170.** Of 97 old bugs, only quorum-reads-many-shares shows, but **one check cannot tell** | Two power cuts on a loaded machine lost reads that were not yet saved, so a peer read 246 chunks where 176 are allowed. That is not mended. The old check needs a rate of calls that members are no longer allowed |

## Not run

- Any link of 10 or 25 Gbit/s between separate machines, and more than one peer on 3 TB.
- 10,000 real nodes on shaped links, or with more than 2 MB. No rival was run at that size.
- The real S3, Google, Azure and Hugging Face services; NFS; and the DaemonSet under a kubelet.
- s5cmd and desync, whose modules we could not get. Kraken and Dragonfly were last compared with d013375.
- The scenarios of the outside harness on the very last commit. Each ran on one from the same day.
- A fleet of mixed builds, and the upgrade of one large enough to need a seed.
