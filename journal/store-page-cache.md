# The store: short syncs and a small page cache

**Problem.** What the vault served must be durable within two seconds while peers' data pours in, and 40 GB passing
through the page cache must not evict the node's real work.

**Set-up.** ext4 on a virtual disk, on a 32-core machine shared with other work. Four writers put pieces of 610,000 bytes in random
order, with a Sync every 500 ms; then one reader read them all in order. The cache was measured with `fincore`. Each row
changes one thing, and each figure is from a single run.

| | Worst Sync, 1.8 GB at 250 MB/s | Worst Sync, 3.7 GB unpaced | Cached after the 3.7 GB | Unpaced rate |
|---|---|---|---|---|
| **as shipped** | 18 ms | 101 ms | 257 MiB | 1,461 MB/s |
| no early write-back | 59 ms | 326 ms | 259 MiB | 1,386 MB/s |
| no eviction | 5 ms | 4 ms | 3.4 GiB | 563 MB/s |
| evicting the piece's exact range | 15 ms | 96 ms | 316 MiB | 1,790 MB/s |
| no `fallocate` | 13 ms | 80 ms | 257 MiB | 1,218 MB/s |

An earlier unpaced run of the shipped settings gave 906 MB/s, so differences in rate below about 1.6 times mean nothing.

- **Early write-back** (`sync_file_range` after each piece of 128 KiB or more) cuts the wait in Sync to a third. Smaller pieces skip it, and
  cost one `pwrite`: a write and a read of 2,500 bytes take 3.5 µs together on tmpfs (`BenchmarkSmallPiece`).
- **Eviction** keeps the last 256 MiB written or read. Reads count too, or checking the disk after a restart would fill the cache.
  The price is that older pieces come from the disk: 820 to 950 MB/s here, against 15,000 from memory. Files that are hard-linked to an earlier
  version are never evicted, since the real work may be reading them.
- **The range is rounded out to whole pages.** The kernel keeps a page that the range covers only in part, and with
  exact ranges the excess grew with the dataset: 27 MiB after 1.8 GB, 60 MiB after 3.7 GB.
- **`fallocate`** bought no speed that could be measured. It stays because it finds a full disk before the vault is paid, and opening a new 40 GB
  file takes only 62 ms. On tmpfs it would take the memory at once, so there the free space is only checked.
- **Many files:** beyond 32 changed files and folders, one `syncfs` replaces their fsyncs. That took 364 ms for 20,000 new files.

**Surprise.** Eviction was expected to cost processor time, and saved it: 1.3 core-seconds per GB against 2.3 at 250 MB/s. A likely
reason, not checked, is that memory touched for the first time is dear in this virtual machine.

**Not measured:** a disk slower than the network, and `syncfs` beside another program that writes heavily. Both would make Sync longer.
