# What counting each read first, and checking the output last, cost in time

`bench/sync-cost.sh` ran on dea0d410 and on 068a332b in turn, three times each, on an idle machine with 32 cores.
The second build has all the other fixes up to then too, so no figure is that of one change alone.

| Case | dea0d410, s | 068a332b, s | Ratio of medians |
|---|---|---|--:|
| One peer, 2 GB over the loopback | 1.54, 1.27, 1.43 | 1.45, 1.45, 1.31 | 1.01 |
| Four peers, 1 GB | 2.24, 2.14, 2.36 | 2.40, 2.38, 2.33 | 1.06 |
| One peer, 50 MB, each sync 30 ms longer | 1.30, 1.31, 1.30 | 1.84, 1.67, 1.69 | 1.30 |
| Four peers, the same disk | 1.64, 1.58, 1.55 | 1.88, 1.88, 1.91 | 1.19 |

On the fast disk the ranges overlap. On the slow one a run takes 0.3 to 0.5 s longer, or ten to seventeen more syncs.
The runs are short, so they do not show whether that grows with the size of the job.
