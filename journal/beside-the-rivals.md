# Jobs that a server, a listing or the start bounds

Of 26 rows, 19 meet their goals. Four small changes were tried on the others, and none was kept.

## Measured
The outside checks, with f783d664 on six cores of an idle machine, in seconds. Each figure is the median of three, and every copy was compared.
s5cmd could not be had, so a copy of the checks left it out. The S3 rows go by the other rivals, and `seal-far` keeps an earlier run's goal.
Since then, reads of files with one size and ETag [take separate connections](repeated-answers.md) at every size. These trees have few such files, and were not timed again.

| Row | mete | Slowest run | Goal | Cause of a miss |
|---|--:|--:|--:|---|
| 1 MB to 3; to 12 | 0.11; 0.34 | 0.11; 0.34 | 0.17; 0.35 | |
| 100 MB to 3 | 0.40 | 0.43 | 0.41 | |
| **100 MB to 12** | 1.44 | 1.47 | 0.74 | 8.1 processor seconds fill the cores. A job of 1 MB takes 1.8 of those, and curl's copies take 2.4. TLS, hashes and the last pass take most of the rest |
| One of 12 absent; killed | 1.31; 1.30 | 1.31; 1.31 | 1.83; 1.91 | |
| 1 GB from far S3, to 1; to 3 | 1.09; 2.36 | 1.28; 5.07 | 1.70; 2.45 | The one slow run was not explained |
| **100 MB from far nginx** | 0.57 | 0.60 | 0.44 | Four round trips come before the first read, each of three waves of reads waits to be confirmed, and 0.06 s follow the last |
| 10,000 files from S3: first night; 1% changed | 1.79; 1.07 | 1.82; 1.09 | 2.45; 1.19 | |
| The same, from far S3 | 2.65; 1.62 | 2.71; 1.64 | 4.14; 1.70 | |
| The same, from far nginx | 2.44; 1.51 | 2.44; 1.59 | 3.17; 1.52 | |
| **1,000 files from far nginx** | 0.86; 0.72 | 0.87; 0.73 | 0.59; 0.46 | Two walks, 1,000 `HEAD`s and two questions about the seal take 0.45 s |
| `seal` of 1 GB; from afar | 0.47; 1.09 | 0.49; 1.10 | 0.51; 1.80 | |
| **`seal` of 10,000 files** | 1.11 | 1.14 | 0.93 | 15,400 requests through net/http, where the rival reads a local folder. The burst path had saved 0.13 s |
| **`verify` of 1 GB** | 0.48 | 0.49 | 0.44 | Probably the direct reads from the disk, as it takes only 0.8 processor seconds. Not profiled |
| `verify` of 10,000 files | 0.38 | 0.38 | 0.52 | |
| A late peer joins | 0.93 | 0.93 | 1.35 | |
| **A peer restarts at 90%** | 0.52 | 0.70 | 0.48 | It reads and hashes what it had, where curl only appends. The quickest run took 0.33 |
| `plan` on far nginx; far S3 | 0.89; 1.04 | 0.94; 1.08 | 0.93; 1.19 | |

## Tried
Medians of five, on four cores of a busy machine.

| Change | Row | Without | With | Verdict |
|---|---|--:|--:|---|
| A read waits a quarter of a round trip, to share its confirmation | 100 MB from far nginx | 0.53 | 0.53 | No gain |
| A lone peer first asks for 48 MiB, and not 16 | The same | 0.53 | 0.58 | Worse. The ranges grow long, and each of their pieces is then confirmed in turn |
| That first window counts packs by their mean size | 1,000 files from far nginx | 0.89 | 0.83 | Not kept. It saves two round trips, once, and would give a finely cut job long ranges from the start |
| No garbage collection, as a bound on what a larger first heap could gain | 1 MB to 12; 100 MB to 12 | 0.31; 1.57 | 0.24; 1.44 | Not kept. Every small process would take more memory |

## Weighed, and not built
- **Fewer `HEAD`s in a small tree** would save about 0.13 s. But a file with a redirect of its own, which the sample missed, would fail a sync that works today.
- **`seal` without its second walk** would save a fifteenth of its requests. A tree that is still changing would then be found out only after it had been paid for.
