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

## After the later fixes

dea0d410 and 7f3ed645 ran in turn in the same way, on another machine of the same kind. The host withheld at most 1% of the processors in the harness's runs.

| Case | Figure | dea0d410 | 7f3ed645 |
|---|---|---|---|
| `thousand` | Floors | **1.38,** 1.17, 1.18 | 1.21, 1.20, 1.20 |
| | Shares | 0.73, 0.71, 0.71 | 0.71, 0.73, 0.71 |
| | Core-seconds per GB | 72.7, 54.4, 54.4 | 59.3, 60.4, 59.2 |
| | Processors busy | 88, 81, 81% | 84, 86, 85% |
| | Worst peer's MiB | 34 each time | 34 each time |
| `three-hundred-liars` | | Not run again | Not run again |
| `line-rate` | Floors | 2.28, 2.32, 2.33 | 2.48, 2.30, 2.37 |
| | Shares | 0.70 each time | 0.70 each time |
| | Core-seconds per GB | 3.13, 3.15, 3.10 | 3.34, 3.24, 3.31 |
| | Processors busy | 65, 64, 63% | 64, 65, 65% |
| | Worst peer's MiB | 177, 187, 188 | 201, 193, 196 |
| 100,000 files to three peers | Seconds | 4.4, 4.6, 4.3 | 4.5, 4.7, 4.9 |
| | Processor seconds | 67.0, 69.9, 67.5 | 68.5, 73.9, 76.9 |
| | Worst peer's MiB | 180, 182, 183 | 183, 181, 185 |
| … 1% of them changed | Seconds | 4.2, 4.3, 4.2 | 4.9, 5.0, 5.2 |
| | Processor seconds | 57.6, 61.0, 60.0 | 73.8, 75.5, 78.0 |
| | Worst peer's MiB | 181, 188, 181 | 186, 187, 186 |

The run in bold missed the scenario's limit on time. `line-rate` ran without the bare relay, so its limits on time and processor use were not judged.

**A tree with 1% of its files changed takes 19% longer than with dea0d410, and 26% more processor time,** by the medians. bd063c0d was as slow, and these runs do not show the cause.
The first copy of that tree takes 7% longer, and the two scenarios 2% longer, but there the ranges overlap. Those three cases use 6 to 9% more processor time.
No median time of 7f3ed645 lies outside bd063c0d's range.
