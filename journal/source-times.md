# Times from sources and seals

**Problem.** Copies had the time of the sync. Python then rewrote every `.pyc`, and tabix found indexes older than their data.
[Listings](../docs/design/listings.md#times) says what each source now gives.

- **A time is no part of a job.** Regional buckets differ in their times of upload, so any other choice splits fleets that worked.
  The cost is that a time alone starts no new version in an agent.
- **A seal beside the data has whole seconds in its trailer.** Its listing has nanoseconds, but came to 42 bytes for each file of a
  tree with random names, and every peer would pay to read that. Python, tabix and rsync compare seconds, and rounding down keeps
  the order that make relies on. The times are left out if the vault lists the same ones.
- **nginx's times of folders that are not empty are dropped.** To keep them, such folders would need entries. That would renumber the
  files between a JSON and an HTML mirror, and rename every agent's version.
- **rclone's `mtime` on S3 is used only where a HEAD is made anyway.** S3's listing has no metadata, and a HEAD for each file from each
  peer would be most of the bill.
- **Under `--checksums` a touched file is still read.** A first test expected no read there. But a new version under an old checksum is
  also what a stale list looks like, and to skip the read would report `done` for old bytes.
