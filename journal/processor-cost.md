# Processor cost

Runs are the outside harness's, on 32 virtual cores, and each figure is one run. "Process" time is a peer's own, from start to done.

## The problem
`thousand` was bound by the processors: 85 to 89% busy on a shared machine, median 1.30 and worst 1.56 times the floor. A peer spent about 3 core-seconds on 40 MB, where the
machine has 2.7 for each, and the last peer started 18 s late because the running ones had the processors. No function stood out. The cost lay in waking up with cold caches:
the Go runtime's monitor thread 15%, scheduler spinning 15%, tmpfs pages 7 to 15%, and the kernel's work per packet 25 to 30%, at 1.7 KB a packet.

## What was tried
The main idea is a *beat*: a peer sleeps, and then handles all that has come on all its links at once. `internal/background` lowers the process's priority,
lets its timers be late, and keeps it on one processor. The runs had 300 peers, 12 MB and 4 Mbit/s, on a machine with other load.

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

## Where it stood then
A "first run" is the first on a freshly booted virtual machine. "Withheld" is the processor time, in core-seconds, that its host gave to others.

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

## Fewer passes over a byte
A byte that is received and passed on is decrypted, hashed and written once, and read back and encrypted once for each neighbour that gets it. Around that there are four copies in the kernel and four in the process,
two of them `crypto/tls`'s own. The sender does not hash. So there was no pass to drop, only a dear one to replace: see [hash-function](hash-function.md).

The other trials are in commit `6f6ba3e`, each switched on by a letter in the variable `METE_X`, and were removed in the next commit.

Measuring them was hard. The machine's load was 30 to 180 on 32 cores, and two runs of one program differed by more than any trial gained. Scaling each profile by its time in AES-GCM did not cure that.
What worked was to run **two fleets of six at once on the same cores**, one with the trial and one without, three or four times; the same one then always won. The rows marked † are rougher: the variants were mixed in one fleet, which ran twice.

| Trial | Processor time | Outcome |
|---|---|---|
| Writers to a file take turns in the process, not by spinning in the kernel | -1%; on ext4, two runs in turn, -8% and -17% | kept |
| A write for each piece, and 512 KiB unsent in the kernel rather than 128 | -3.5% | kept, only for links that send that much in 25 ms, as requests queue behind it |
| That, and waking the reader only for a whole piece (`SO_RCVLOWAT`) | -2%, so no better | |
| Pieces of 1 MB rather than 260 KB | -0.6%; it also finished sooner | left alone; see [piece-size](piece-size.md) |
| One processor rather than two | -7.5%, but 1.24 times the floor against 1.13 | time matters more |
| Serving from a mapping rather than `pread` † | +5% | |
| A 128 KiB buffer on the vault's connections †; `GOGC=400` † | nothing | |
| `O_DIRECT` for whole blocks, on ext4, two runs in turn | 4.56 and 4.35 s per GB against 3.92 and 4.09, and 24 s against 16 | |
| No early write-back, the same way | 3.88 and 3.57 | it stays, for [short syncs](store-page-cache.md) |

The two that were kept, with send buffers shared among links, came to -4% together. Not built: a cache of fresh pieces, as only a quarter of those served were among the last 64 written, and reading back is 7% in all.
TLS already chooses AES-128, which ran at 4.7 GB/s against 4.3 for AES-256. This kernel offers no TLS of its own, so that was not tried.

**Wrong guesses.** `O_DIRECT` looked the best of all, since the page cache's filling, write-back and eviction were a third of the profile on ext4. But pieces do not end on blocks, so each took three calls and a copy, and every one waited for the disk.
And one processor seemed to save 18% in a mixed fleet, which was more than twice the truth.

**Where it stands.** [performance-history.md](performance-history.md#the-true-size-and-the-processor) has the runs: 3.2 s per GB on `fast-links`, 3.0 on the loopback and 3.5 on ext4 at the median, from 3.6, 3.2 and 4.3 in the same hour. **The goal of 2.5 is still missed.**
The newer commit has other work in it too, on choosing neighbours. Two more runs of it on `fast-links` took 3.2 each; one, with the load at 120, missed its time at 1.52 times the floor.
Of what is left, tmpfs is 30% (23 writing, 7 reading), AES-GCM 17%, packets 15%, socket calls 11% and copying 5%. The core is 2%.

On other scenarios, one run each, processor time with the old code and the new was: `quiet` 1.57 and 1.42 s a peer, both at 1.09 times the floor; `four-million-chunks` 3.26 and 2.42 s, at 1.07 and 1.11. Memory was no higher in either.
On `fast-links` the peak rose from between 40 and 60 MiB to between 80 and 92, of 256 allowed. The heap peaks while the vault is read, whose buffers are not reused; with and without the shared send buffers it was 74 MiB.
