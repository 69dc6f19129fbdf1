# Processor cost

Runs are the outside harness's, on 32 virtual cores, and each figure is one run. "Process" time is a peer's own, from start to done.

## The problem
`thousand` was bound by the processors: 85 to 89% busy on a shared machine, median 1.30 and worst 1.56 times the floor. A peer spent about 3 core-seconds on 40 MB, where the
machine has 2.7 for each, and the last peer started 18 s late because the running ones had the processors. No function stood out. The cost lay in waking up with cold caches:
the Go runtime's monitor thread 15%, scheduler spinning 15%, tmpfs pages 7 to 15%, and the kernel's work per packet 25 to 30%, at 1.7 KB a packet.

## What was tried
300 peers, 12 MB, 4 Mbit/s, on a machine with other load.

| | Process, s |
|---|---|
| Read and write whenever there is something | 0.92 |
| The same with two rings and 32 KB windows | 0.95 |
| Readers sleep to a beat of 50 ms; of 100 ms (`964451d`) | 0.87; 0.77 |
| 100 ms, two rings, 24 KB | 0.67 |
| **Reads, then writes, on one beat that ticks and syncs share; and `internal/background`** (`a6b0918`) | **0.33, 0.35** |
| That without the beat | 0.57 |
| That without `internal/background` | 0.54 |
| That on two processors rather than one | 0.43 |
| That with the usual timer slack, 50 µs, rather than 2 ms | 0.40 |

Pacing only the readers gained little, since every message still woke a writer. Now a link gets one write a beat, with requests, offers and pieces together.
The beat is chosen so that a typical flow moves less than its window in one, so it cannot be what keeps a fast link slow.

Niceness is there for the machine's real work, but it also helps the outside harness, which starts peers one by one while the earlier ones run: the last of 300 started after
1.0 s with it and 2.7 s without. `--nice 0` turns `internal/background` off.

## Where it stands
| `thousand`, on a machine of its own | Median | Worst | Busy | Process, s |
|---|---|---|---|---|
| The beat, three rings, BBR; first run after boot | 1.16 | 1.28 | 73% | 1.88 |
| The same with cubic and 5 ms slack; first run, and the host withheld 881 core-seconds | 1.44 | 1.62 | 88% | 2.68 |
| Four rings, cubic; first run, 403 withheld | 1.36 | 1.53 | 84% | 2.58 |
| The same, a later run, 70 withheld | 1.20 | 1.35 | 66% | 1.64 |
| Three rings, cubic, a later run | 1.17 | 1.27 | 63% | 1.40 |
| With `754873e` ([flow control](flow-control.md)); first run, 112 withheld | 1.21 | 1.26 | 90% | 2.60 |

The limit is 1.26, and every one of these missed it, the last by less than a second. In a first run, writing to tmpfs takes 21 to 24% of the machine, against 4% later,
presumably because the host must supply each page of a fresh virtual machine. Such runs also missed the limit on reads, at 0.87 to 1.05 shares; the later ones read 0.71.

`fast-links` takes 14.5 core-seconds a peer for 3 GB (17.4 with `--nice 0`), tmpfs and the kernel's forwarding included. That is 4.8 per GB, and **the goal of 2.5 is missed**;
that case was not profiled. `four-million-chunks` went from 4.0 to 2.9 s. The cost of a waiting or finished peer was not measured.

## What failed
On `three-hundred-liars` the processors are full for the first half minute at least: walking reader orders and checking signatures are each a fifth to a quarter. Resting between
surveys in proportion to the readers walked cut the walk from 16% to 12%, but that run, which had other changes too, was slower, so it was not kept.

## Fast links, and idling
Profiled later: 14.9 core-seconds for 3 GB. Of the peers' time, 22% is tmpfs, 18% SHA-256, 17% the kernel's packet work (with the harness's router in it), 14% AES-GCM, 9% socket calls, 6% copying, and 2% the
core. Hash, cipher and file alone come to 2.7 s per GB on this machine under that load, so no change to our own code reaches 2.5. It would take a cheaper check than SHA-256 under the crash rule, or TLS in the kernel.

In a fleet of 30, a finished peer used 27 ms of processor in 10 s, and one waiting for absent peers 24 ms.
