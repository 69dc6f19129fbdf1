# The baseline

`cd9b088`, tagged `baseline`, is the first commit that does the nightly sync from start to finish. All five
rules are in it. Later versions are measured against it in [journal/performance-history.md](performance-history.md).

Its first runs under the outside harness, once each, on 32 cores with disks on `/dev/shm` and other work on the machine:

| Scenario | Time over floor, median and worst | Worst reads | Copies between regions | Processors busy |
|---|---|---|---|---|
| `smoke` | 3.09, 3.09 | 0.83 shares | 2.01 | 2% |
| `quiet` | 1.10, 1.14 | 0.72 | 2.20 | 41% |
| `fast-links` | 1.04, 1.05 | 0.70 | 1.99 | 70% |
| `thousand` | 1.32, 1.56 (misses its limit) | 1.09 | 13.45 | 89% |

`smoke` is slow because it has only three seconds of data, and the fleet waited eight for a peer that never starts.

We expected the links to be the hard part, and they were not: the first run of `quiet` was within its limit.
What was wrong was the processor at 1,000 peers, thin uplinks, and a good many ways to stall that only the
simulator and the hostile peers found.
