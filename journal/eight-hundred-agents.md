# Later nights of 800 agents

## The questions for separate machines

One machine cannot run 800 agents with 10,000 files each at a useful speed, nor give them 100 disks and real delays between regions. So these need 100 machines:

1. Where does the time of a night with 1% changed go, on e4c7020e and after the fixes that followed it? Which part is computing, sending, the disk, or waiting?
2. After the changes, is that night within 1.5 times a rollback of e4c7020e at the median, and twice at the ninth decile? Do nine tenths switch within 6 s under `--fresh`?
3. What do a first night, a later night and a rollback bill, and does any agent pass 256 MiB, even in a burst of releases?
4. Does the answer change with as much data as the machines can hold?
5. With 300 forgers among 800 and no hash, do the processors or the protocol set the time?

## The fleet

`bench/agents.py` ran eight agents on each of 100 virtual machines with four cores, one disk and 600 Mbit/s, in three regions 60, 80 and 140 ms apart. A release had 300 MB in 10,060 files, or 30,037 chunks.
The agents had `--hard-links`, and `--join` unless a row says otherwise. There were three loans, which took 506 core-hours. **The hosts withheld several times more processor time in the third,** so compare only within a loan.

The limit of a first night is 32 s, which is eight copies over one link. That of a later night is its read-back, for which the median rollback of e4c7020e stands in: 5.2 s in the first loan, and 5.8 s in the third.
Cells with three figures give the seconds until half, 90% and all of the agents had got that far. Only one agent of each machine logs when it held every piece.
The shares are up to the 90% mark. They give a machine's busiest resource its part of each quarter of a second, and the rest to waiting.

## Before the changes: the first loan

| Night | Started | Held | Switched | Computing, network, disk, waiting, % | Core-seconds of a machine | Chunks |
|---|--:|--:|--:|--:|--:|--:|
| e4c7020e, first | 1.6, 2.4, 3.3 | 41, 49, 69 | 48, 54, 72 | 36, 47, 6, 12 | 139 | 63,149 |
| e4c7020e, 1% changed | 2.6, 3.7, 4.7 | 11.4, 11.8, 12.0 | 17.3, 21.2, 28.0 | 45, 0, 20, 34 | 41 | 4,734 |
| e4c7020e, rollback | 4.2, 5.5, 7.8 | | 5.2, 7.1, 8.7 | 42, 0, 41, 17 | 16 | 24,958 |
| e4c7020e, 1% with `--fresh` | 2.6, 3.7, 5.1 | 13.2, 13.8, 14.3 | 15.8, 17.1, 19.3 | 53, 0, 4, 42 | 32 | 4,547 |
| 454b74cf, first | 1.4, 2.3, 3.2 | 40, 44, 61 | 47, 51, 71 | 31, 52, 6, 12 | 134 | 63,967 |
| 454b74cf, 1% changed | 2.5, 3.4, 4.6 | 11.2, 11.5, 11.9 | 16.9, 19.9, 33.3 | 48, 0, 19, 34 | 42 | 5,250 |

We had believed that the machines mostly wait. **That was wrong:** 41 core-seconds are ten seconds of all four cores, so no change of coordination alone could have met the target.

## After the first changes: the second loan

This is a497ffdd. The old build did not run in this loan, whose machines were about as quiet as the first's.

| Night | Held | Switched | Core-seconds of a machine |
|---|--:|--:|--:|
| 1% changed, twice | 5.5, 5.9, 7.1 and 6.9, 7.1, 9.4 | 8.1, 9.6, 20.3 and 7.9, 8.6, 21.7 | 25 |
| With `--fresh`, twice | 8.8, 9.0, 9.9 and 5.2, 5.4, 10.6 | 9.9, 10.3, 12.1 and 6.1, 6.5, 13.9 | 21 and 16 |
| With `--fresh` and a roster, twice | 3.4, 6.1, 7.5 and 3.5, 6.5, 7.2 | 6.1, 8.4, 13.2 and 4.9, 7.4, 13.1 | 19 and 15 |

It showed three faults that no smaller trial had. The first night's jobs [began 5 s late](bugs/busy-join-delays-list.md), that night [read its copy in circles](read-ahead.md), and whole regions [waited for their last pieces](few-readers.md).

## After all the changes: the third loan

The new build is eef59257. One machine had not started for e4c7020e, which so had 792 agents. A night began at most 27 s after the last, so the new build's few slowest agents were sometimes overtaken, and are missing from "all".

| Night | Started | Held | Switched | Computing, network, disk, waiting, % | Core-seconds of a machine | Chunks |
|---|--:|--:|--:|--:|--:|--:|
| e4c7020e, first | 1.5, 2.6, 42 | 40, 48, 67 | 47, 55, 80 | 29, 49, 12, 10 | 124 | 64,652 |
| New, first | 1.6, 2.2, 3.3 | 45, 50, 68 | **52, 61, 83** | 32, 45, 12, 11 | 133 | 39,657 |
| e4c7020e, 1% changed | 2.7, 3.6, 5.3 | 12.9, 13.6, 14.1 | 20.2, 27.4, 41.3 | 44, 0, 29, 27 | 44 | 4,687 |
| Again | 2.9, 3.7, 5.2 | 13.0, 13.4, 13.8 | 19.2, 27.5, 35.7 | 40, 0, 33, 26 | 41 | 4,507 |
| Again | 3.0, 3.9, 5.9 | 13.0, 13.6, 14.0 | 18.4, 24.5, 33.1 | 41, 0, 30, 28 | 41 | 4,485 |
| New, 1% changed | 2.6, 3.6, 5.2 | 8.6, 8.9, 9.7 | **11.7, 16.5,** 26.8 | 48, 0, 40, 11 | 35 | 2,054 |
| Again | 2.7, 3.6, 11.3 | 9.1, 9.7, 15.3 | **10.7, 14.2,** 26.9 | 43, 0, 44, 13 | 31 | 2,086 |
| Again | 2.6, 3.6, 6.4 | 6.6, 7.5, 13.5 | **9.3,** 11.5, 25.5 | 44, 0, 43, 13 | 28 | 2,083 |
| e4c7020e, rollback | 4.7, 6.9, 9.9 | | 5.8, 8.0, 11.9 | 40, 0, 46, 14 | 18 | 25,144 |
| New, rollback | 4.4, 6.4, 19.4 | | 5.7, 8.2, 20.3 | 44, 0, 47, 8 | 19 | 802 |
| New, five releases 4 s apart, from the last | | | 15, 23, 59 | | | 3,708 |
| New, 1% with `--fresh` | 2.8, 3.8, 7.4 | 4.4, 5.5, 10.4 | 6.2, **7.5,** 13.1 | 82, 0, 3, 16 | 18 | 2,009 |
| New, a roster and `--fresh`, first | 1.7, 2.6, 5.4 | 35, 43, 63 | 38, 50, 77 | 25, 61, 8, 6 | 110 | 39,610 |
| The same, 1% changed | 2.5, 3.6, 5.8 | 4.4, 5.5, 9.3 | 7.2, **8.8,** 17.1 | 82, 0, 1, 16 | 22 | 2,021 |
| Again | 2.5, 3.6, 8.5 | 4.1, 5.0, 13.6 | 5.6, **7.1,** 18.0 | 84, 0, 1, 15 | 17 | 2,004 |
| Again | 2.5, 3.8, 11.0 | 4.2, 5.3, 17.1 | 5.7, **7.5,** 19.2 | 84, 0, 1, 15 | 17 | 2,006 |

Three more `--fresh` nights with no roster took 8.3, 12.6 and 24.1 s at the ninth decile. Eight agents' kept versions had by then filled each disk, which leaves no room for a twin.
On a later night a request to a peer typically took 93 to 110 ms, and the slowest 1% took 1.0 to 1.8 s. Those to the vault took 110 to 156 ms, and 0.3 to 0.5 s.
The last agents were always on the few machines whose hosts withheld most of their processor time. Copies were hashed after one night of each later loan: 800 of 800 and 799 of 799 were exact.
No agent passed 169 MiB in the burst, or 181 MiB on the full disks.

**The bills meet their targets. The times miss theirs,** which were 8.7 and 11.6 s on these machines, and 6 s for nine tenths under `--fresh`.

### Repeating the last pieces is a trade

The same build was played once more with `Ending` in `advice` turned off. Its first night took 48, 58 and 91 s, although that rule does not apply there, which shows the noise between runs.
Its later nights took 11.3, 8.6 and 8.8 s at the median, and 15.4, 11.9 and 12.8 at the ninth decile. A machine received 27 to 29 MB in place of 32 to 41.
So where the read-back keeps the processors busy, the repeats cost up to 2 s. Under `--fresh` they ended the stalls of whole regions: nine tenths held everything after 5.0 to 5.5 s, against 6.1 to 6.5 on quieter machines.
The rule stays. A node that is short of processor time should probably not repeat requests, which was not tried.

### With 1.2 GB

That is as much as eight agents can keep on a machine, with their later versions. The disk was a file on the machine's own, and the new build was cccd150a. Neither build's slowest agents finished before the next release came.

| Night | e4c7020e | New | Computing, network, disk, waiting, %, new | Chunks, old and new |
|---|--:|--:|--:|--:|
| First, for a limit of 128 s | 697 switched, half of them by 245 s | 773, by 236 s | 45, 4, 38, 13 | 159,830 and 135,388 |
| 1% changed | 682, by 48.5 s | 728, by 37.8 s | 83, 0, 9, 8 | 6,628 and 3,860 |
| Rollback | 751, by 15.2 s | 789, by 13.7 s | 52, 0, 42, 6 | 23,281 and 799 |

- Both builds wrote about 25 GB on each machine for 9.6 GB of copies, and read over 20. An agent took six times the processor time for four times the data. This was not traced.
- **An agent that two releases overtook in mid-download passed 256 MiB:** 276, and 279 with e4c7020e. [The likely cause](traces.md#an-agent-of-276-mib) was the recorder of the agents that log their requests.
- In the new build's run, the agents that log their requests crawled on several machines. They wrote that log to the overloaded disk, under the node's lock, which may explain it.

### Forgers

With 300 forgers among 800 and no hash, at 8 Mbit/s each, the 500 honest copies were exact after 58 s, or 1.46 floors, and the worst member read 104 shares. The machines were 31% busy.
Before [the mend of short quorums](short-quorums.md), the 35 machines whose logs were saved took 1.97 floors. So the protocol set that tail, and the processors set the rest of the 2.8 floors on one machine.

## What stands in the way

- **The processors.** Under `--fresh` they are busy for over four fifths of the night. An agent uses about 1.7 core-seconds between two jobs and 1.1 in one, and eight agents share four slow cores. [The profile is flat](one-look.md).
- **The job starts after 2.5 s,** as it did before, because all eight agents import at once.
- **The read-back takes the processors from the download,** and repeats itself when the download outlasts it. A machine read 3.0 to 3.6 GB where a rollback reads 2.7.

`line-rate` was also timed on eight builds in turn, six runs each. The medians were 3.20 s for a45b5564, 3.45 for e4c7020e and 3.39 for 7706ee2d. So the loss came before e4c7020e, and is not won back.
