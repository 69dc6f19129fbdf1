# One table of figures, beside the older builds and the rivals

The performance page had grown to 53 rows from seven rigs and many commits, and only a few could be repeated from this repository.
[That page is kept](performance-before-the-last-round.md). [The manual](../docs/performance.md) now leads with one table, and `bench/run.sh` repeats it.

## The older builds and the rivals

These ran on an idle machine with 32 AMD EPYC cores. Each figure is one run, and every copy was exact.
[performance-history](performance-history.md#the-outside-harness) describes the outside harness.

| Harness scenario | Program | Floors | Shares | Core-s/GB | Processors busy; stolen |
|---|---|--:|--:|--:|---|
| `slow-looks-dead` | 991d55c | 1.14 | 1.12 | 47 | 35%; 0% |
| | cd9b088 | 1.22 | 1.15 | 94 | 66%; 1% |
| `three-hundred-liars` | 991d55c | 1.30 | 20.2 | 58 | 50%; 0% |
| | cd9b088 | 1.80 | 38.2 | 154 | 81%; 0% |
| | libtorrent, pieces of 128 KiB | 1.52 | 107 | 102 | 100%; 0% |
| `line-rate` | The bare relay | 2.32 | 0.77 | 2.95 | 59%; 11%, so void |
| | 991d55c | 6.13 | 0.70 | 5.64 | 26%; 4% |
| | cd9b088 | 4.38 | 0.70 | 4.84 | 23%; 6% |
| | libtorrent, pieces of 4 MiB | 11.51 | 1.95 | 4.39 | 5%; 0% |

The harness's libtorrent has one disk thread and short queues, which suits slow links. `bench/torrent.py` is set up for fast ones, and took 3.8 to 5.3 floors
on the same case in `bench/one-file.sh`. The manual gives that figure, as it is the better one.
