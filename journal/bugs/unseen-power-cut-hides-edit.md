# A power cut that leaves no sign can hide an edit

**Shows.** A file has new bytes under its old inode, size and times, and a sync with no manifest keeps the old bytes.

**Found by.** A model, from reading the code.

**Why no fix is possible.** Take two histories, one with the cut and the edit and one with neither. Every answer short of the file's bytes is the same in both, so a program must read all in both or in neither.

- *Behind NFS.* The server's write verifier changes at a restart, but only a writer's kernel sees it, and a source may be read-only. The counts of reconnections in `mountstats` also move
  when a connection is idle, and start anew with the client.
- *On a disk inside the source.* The two histories are a cut and a clean unmount. [A fix exists](inner-disk-hides-edit.md), but it reads the disk again after both. See below.
- *Before the first run of this release.* Earlier releases recorded no mount. A restart of the machine since their sync is seen, by its time. A mere new mount is not: the mount's folder in sysfs has the time
  of its first look-up, and only root can read the superblock. To distrust all their records would break the promise that an upgrade buys nothing again.

**Two rules that were tried for an inner disk.** Each was meant to read the disk again after a cut, and not after a clean unmount.

1. *Distrust only the files that changed shortly before they were read.* That is unsound. The hidden edit comes after the read, at any later time, and the cut brings back the former change time, which may be years old. Any file can hide an edit.
2. *Ask the file system how it was unmounted.* It does not say. We played both histories on ext4 and XFS. In one, a block was written with `fdatasync`, and the disk was then shut down with no flush of its log. In the other it was only unmounted.

| Then | What differed, besides the file's bytes |
|---|---|
| ext4 is mounted, with or without `e2fsck -p` or another mount first | The journal's sequence number and the count of bytes written, by 2 or 3 and by 8 kB. The file's status, the superblock's state and mount count, and the counts of messages and errors in sysfs were equal. |
| XFS is mounted | The log's sequence number. |
| XFS is mounted twice after the cut, and once after the clean unmount | Nothing in the superblock, not even its CRC. |

Those counters rise with any write, so a disk that did a little more work before its cut has the values of a clean one. The sign of a cut is a log that needs replaying, and the first mount or check removes that before mete can run.
So not even root can tell. A node must read the disk again after both histories, or after neither.

**Test.** `TestAPowerCutThatLeavesNoSignHidesNoEdit`, which is marked as outside assumption A1.
