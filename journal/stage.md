# One command for many hosts, and bounded waits

**Problem.** A new user needed a hosts file, `fleet init`, 15 `scp` and 10 `ssh` commands for five hosts, and a roster and a key for one.
No flag bounded a wait.

## `mete stage`

**Keys are made on the hosts, and kept.** Keys from the coordinator would spare a round trip, but peers send deltas only among keys that were
entitled to the old copy, so fresh ones would lose that every night. The host's name is mixed in, since cloned disks share the stored secret.

**Ports are held from the start.** A peer that only reported a free port could lose it before the roster came. It listens first, and each
round gets a duplicate of that socket.

**Rounds.** A late host, a relaunched one, too many dead ones and a release in mid-run could each have had a mechanism. They have one: a new
roster, on which every peer stops its job and imports what it saved. A late host waits until the round is done or stalled, so a host that
flaps restarts nobody's work. The price is that it begins late.

**Where hosts may lie, the roster never shrinks.** The first version listed only the hosts that had come. But the declared liars are a fraction
of the roster: three liars of ten, among the first five to come, would have outvoted a quorum of two. Scaling the fraction keeps copies exact,
but lets a slow login push everyone to the direct rule. So absent hosts keep their seats, with keys that nobody holds. The first version also
failed the whole run at the third disagreement about the version, which one liar could bring about. Now only the minority fails.
Where hosts only crash the roster does shrink, but for silence never below half, so a clock costs each at most 2n/k reads.

**The program is sent for each run, and not cached.** A cache in the home folder grows by 26 MB for each version, and on NFS one host's
rename breaks another's running program. Sending costs 14 MB for each host. The commands are two or three plain words, since ssh gives them
to a shell and srun does not. The script and all user's text go on standard input. `sh` had to become `/bin/sh`: under
`sbatch --export=NONE` a step has no PATH.

**Stopping is the end of standard input,** which also comes when the coordinator is killed. A launcher that waits for a frozen host reads no
input, so on Linux it also gets a signal at its parent's death.

Trials, with every host on three shared cores of one busy machine, and copies in memory. Each is one run.

| Trial | Result |
|---|---|
| OpenSSH, 20 hosts with no mete, 51 MB | 11.7 s, of which 9 to log in and send the program; 1.00 copies read |
| 5 hosts, Ctrl-C, and again | 5,162 chunks in all, for 51 MB; no process left |
| 5 hosts, 3 peers killed in mid-run | Done in a second round; 5,202 chunks |
| 5 hosts, one peer frozen for 25 s | Named, and done; 5,180 chunks |
| 5 hosts that may lie, run twice | The second run read nothing, and left the copy in place |
| Slurm 22.05, 4 nodes, 40 MB | 0.6 s with mete installed, and 1.7 s without |
| The same, with one slurmd frozen for 25 s | The rest began at 9 s; all were done at 25 s, for 43 MB read |
| The same, with the coordinator killed | No step or peer left 5 s later |

**It does not yet beat `sbcast` and `tar`.** A conda environment of 14,000 entries and 453 MB went to four Slurm nodes, which shared those
three cores with the vault. The archive and the seal were made beforehand. Every copy was compared. Two runs each:

| Links | `sbcast` and `tar x` | `mete stage`, with a seal |
|---|--:|--:|
| Unlimited | 7.8 s, 11.5 s | 17.5 s, 18.2 s |
| 1 Gbit/s | 16.6 s, 16.3 s | 15.9 s, 19.4 s |

Launching took half a second of that. Since the links made no difference to mete, the rest is probably processor time in the data path and
the vault; it was not profiled, nor tried with cores for each node.

**`deploy/stage.sbatch` stays as it is.** Beyond staging, it notes which copy each node has while the peer still holds the output, and then
locks that copy for its command. It also fails the job at the first failed node. `stage` does neither, and a script around it would reopen
[a mended bug](bugs/slurm-job-swaps-running-copy.md). The way on is for `stage` to run the command itself, with its peers holding that lock.

## `get`

- **With no fleet** it runs the usual job on a fixed roster of one, over a transport that opens no socket. A separate plain downloader would
  have needed its own resuming, checking and billing.
- **`--timeout`** gives 3 only if more time could help. A failed hash stays 1, or a script that retries on 3 would never end.
- **`--detach`** works in a second process from the start, since Go cannot fork later. Starting a server after done would drop every link,
  and read the whole copy again.

## Later: the command, and `sbcast` again

**`stage` now runs the command,** and the script is one call of it. Each peer takes the readers' lock before it frees the output, so the old script's gap, and its check for a replaced copy, are gone.
The holder ignores `SIGTERM`, since Slurm sends the command's signals to every step. It says at the end that it kept the lock, and a host that does not fails the job.

| Tests of the script that went | What holds it now |
|---|---|
| `TestAJobThatAnArrayTaskSubmitsDoesNotSignalThatTask`, `TestASlurmJobDoesNotWaitForScancelToGiveUp`, `TestASignalForThePeersThatComesLateSparesTheCommand` | Nothing calls `scancel`, which `ranEverywhere` asserts |
| `TestASlurmJobRunsNothingOnACopyThatWasReplacedAsItsPeersStopped` | `TestASlurmJobsCopyIsHeldBeforeItsCommandStarts`, `TestASlurmJobFailsIfItsCopyIsNotHeldToTheEnd` |

Three more cause their fault in another way: a peer that never begins, a release in mid-read, and a split at every try.

On Slurm 22.05 and over OpenSSH, four nodes each, every process of one node was frozen in mid-copy. Thawed after 25 or 30 s, all had exact copies for 1.0 copies read. Left frozen, the node was named at `--timeout`, and no process stayed.
After `scancel --signal` with `USR1` and `TERM`, the command had both and the copies were still held.

A conda environment of 14,756 entries and 440 MB went to four Slurm nodes, which shared four cores and wrote to memory. The archive and the seal were made beforehand. For mete the environment was a folder that every node
could read, and those reads were not shaped. Every copy was compared. Seconds, in two runs:

| Links | `sbcast`, `tar x` | With `--compress=lz4` | `mete stage` | With `--seal` |
|---|--:|--:|--:|--:|
| Unlimited | 4.3, 3.9 | 3.7, 3.8 | 4.6, 4.1 | 3.7, 4.1 |
| 1 Gbit/s | 14.3, 15.5 | 9.3, 9.5 | 4.9, 4.6 | 4.4, 4.4 |
| 10 Gbit/s, 16 nodes on 32 busy cores; one run | 10.0 | 7.2 | 4.5 | 3.6 |

From `mete vault` over plain HTTP with no hashes, where each byte is read twice, one run each took 6.7 s and, through a 1 Gbit/s link, 10.8 s.
With unlimited links all are bound by the four cores. Compression takes 29% of mete's processor time there, and is what wins at 1 Gbit/s. No other part takes a tenth.
