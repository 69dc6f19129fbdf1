# What the fixes to dea0d410 cost in time and reads

dea0d410 and bd063c0d ran in turn, three times each, on an idle machine with 32 AMD EPYC cores and disks in memory.
The first three cases are the harness's. The last is `TOOLS=mete NIGHTS="first changed" bench/many-files.sh METE 100000`.
Every run is listed, in its order. No figure is that of one change alone.

| Case | Figure | dea0d410 | bd063c0d |
|---|---|---|---|
| `thousand` | Floors | 1.35, 1.31 ¹, 1.17 | 1.21, 1.22, 1.18 |
| | Shares | 0.71 each time | 0.71 each time |
| `three-hundred-liars` | Floors | 1.31, 1.37, 1.31 | **2.88, 3.40, 3.02** |
| | Shares | 18.1, 18.0, 18.1 | **131.2, 131.1, 131.1** |
| | Copies that the fleet read | 16 each time | **130 each time** |
| | Processors busy | 51 to 54% | 95 to 96% |
| `line-rate` | Floors | 2.42, 2.58, 2.27 | 2.27, 2.62, 2.38 |
| 100,000 files to three peers | Seconds | 4.4, 4.8, 4.3 | 4.6, 5.4, 4.7 |
| … 1% of them changed | Seconds | 4.5, 4.6, 4.3 | 4.7, 5.1, 5.1 |

1. Void, since the host withheld 13% of the processors.

**Forgers with no hash now cost seven times the reads, and over twice the time.** That misses the scenario's goals of 26 shares and 1.6 floors.
We had [expected twice the reads](one-read-one-vote.md), from simulations of 24 and 100 peers, and were wrong to take that for a bound.

The cause is the rule that a convict lowers no quorum, as [smaller fleets confirm](proven-convicts.md). dea0d410 convicted the 300 early, and then needed few readers for each piece.
Now they cost what 300 silent peers do, for which `mete plan` forecasts 121 shares in both builds. So the worst that liars can choose to do
is about what it was. The rule stays, since without it a few flipped bits let one liar forge a file.

Counting only convictions that a full quorum has upheld wins most of it back. We [built that, and undid it](proven-convicts.md), as we could not show it to be as safe.

[A slow disk](cost-of-durable-counts.md) was timed apart.
