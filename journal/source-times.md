# Times from sources and seals

**Problem.** Copies had the time of the sync. Python then rewrote every `.pyc`, and tabix found indexes older than their data.
[Listings](source-times.md#the-rules-in-detail) says what each source now gives.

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

## The rules in detail

### Times

| Source | Files | Folders and links |
|---|---|---|
| A path, or `mete vault` | To the nanosecond | Yes |
| nginx's JSON index | To the second | Only empty folders |
| Other web servers | `Last-Modified` | No |
| S3 | The time of upload. An object that gets a `HEAD` anyway, as a single or a large one does, has rclone's `mtime` if that is set | Only empty folders |
| Google, Azure | The `mtime` that rclone or gsutil kept, or else the time of upload | Only empty folders |
| Hugging Face | None | No |
| A seal made with `--from`, given as `--seal` | To the nanosecond | Yes |
| The same, found beside the data | To the second, since every peer pays to read them | Yes |

A folder that is not empty has an entry only where its permissions are known. Otherwise two mirrors
of one tree could number its files differently.

A time is no part of a job's ID or of a version's name, so peers whose mirrors differ in their times
work together, and each gets its own mirror's times. A new time alone does not start an agent on a
new version.

Where the time is part of the ETag, a new time is a new version. Under a seal that costs no read of
the file. Under `--checksums` the file is read again, because only that can show whether the list is
stale.

### Times in the copy

A file gets its time straight after its last write, before the last pass reads it. Setting a time
could hide another program's write, so a file that gets its time any later is read again. An edit is
still found by the receipt, since no program can set a change time back. `mete verify` ignores times.

An older copy is never changed, and two names of one file have one time. So an unchanged file whose
time differs is cloned or copied, and not linked. There is one exception, to save room. If `get` is
about to remove the only other name of a file of over 1 MiB, it links that file, and sets its time
just after the switch. It does the same with smaller files if the disk has no room for a second copy.

If only times change at the source, the next run sets them in the finished copy. It passes over any
file that you have touched, or that has a second name, as in another of an agent's versions. The top
folder, and folders that the source does not list, keep the time of the sync.
