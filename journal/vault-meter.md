# The stand-in vault: its meter and its generated data

**Problem.** Runs are judged by the meter, so it must not lose a count when the vault is killed, and the vault must not
be the bottleneck by accident.

**Meter.** Each reader and file has one line of JSON, whose count has a fixed width and is overwritten in place before the
chunks are sent. Periodic snapshots would lose the last counts, and an append-only log would need compacting; neither was
built. The file is synced only on a clean stop, so it survives `kill -9` but not a power cut. Over 20 kills in mid-download,
curl received 209,911 chunks and the meter showed 209,911. It can in principle run ahead by one block for each answer under way.

**Generated data** is AES in counter mode, keyed by the seed and the file's name, so it can start at any byte. It is made at
5.7 GB/s on one core (`BenchmarkGenerate`). With `GOMAXPROCS=1` and the meter on disk, the vault served 4 GB to curl over loopback
at 2.2 to 2.3 GB/s in three runs, for about 2 CPU-seconds each.

**Files on disk** get an ETag from inode, size, modification time and change time. The change time is there because copying
tools set the modification time back; the price is that `chmod` or a new hard link also makes a new version. The version is checked
again after every block, so a write in mid-answer cuts the answer off rather than mixing versions.
