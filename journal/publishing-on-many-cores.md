# A later publish of a million files

**The problem.** With 1% of a million files changed, `publish` took 6.7 to 8.4 s on 32 cores, and `rclone sync` 8.9 to 10.5. The goal is half of rclone's time. `publish` kept fewer than three cores busy.

**Where the time went.** Marks in each step showed these seconds. The files have 300 bytes on average and lie on ext4, and the repository is in memory.
The first column was taken while the machine was very busy, so it shows only the proportions.

| Step | Before | After | Change |
|---|--:|--:|---|
| Scanning, and reading the memo | 1.70 | 0.79 | None |
| Recalling the hashes | 1.20 | 0.19 | It runs on several cores |
| The tree's digest | 1.08 | 0.18 | Its lines are no longer made by package fmt |
| Reading the catalogs, and placing the files | 1.13 | 0.94 | None |
| Encoding the listing | 2.27 | 0.83 | The versions are worked out, and the stream is zipped, on several cores |
| The history | 0.99 | 0.40 | The old listing is unzipped while the new one is encoded |

**The result.** Run in turn on a machine with about six cores in other use, the old build took 6.5 s in one run, and the new one 4.0, 4.1 and 4.3 s. The changes were not timed one by one,
and rclone was not run again. Peak memory rose from 1,060 MB to about 1,110.

**What stands in the way.** Placing the files builds one map of a million digests, and the listing's entries are encoded in order, since each refers to the one before. Those take 1.5 s on one core.
The two scans of the folder take 0.8 s. A first publish of large files is still slower than rclone's copy, which syncs nothing to the disk.
