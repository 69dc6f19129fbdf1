# A power cut that leaves no sign can hide an edit

**Shows.** A file has new bytes under its old inode, size and times, and a sync with no manifest keeps the old bytes.

**Found by.** A model, from reading the code.

**Why no fix is possible.** Take two histories, one with the cut and the edit and one with neither. Every answer short of the file's bytes is the same in both, so a program must read all in both or in neither.

- *Behind NFS.* The server's write verifier changes at a restart, but only a writer's kernel sees it, and a source may be read-only. The counts of reconnections in `mountstats` also move
  when a connection is idle, and start anew with the client.
- *On a disk inside the source.* The two histories are a cut and a clean unmount. [A fix exists](inner-disk-hides-edit.md), but it reads the disk again after both.
- *Before the first run of this release.* Earlier releases recorded no mount. A restart of the machine since their sync is seen, by its time. A mere new mount is not: the mount's folder in sysfs has the time
  of its first look-up, and only root can read the superblock. To distrust all their records would break the promise that an upgrade buys nothing again.

**Test.** `TestAPowerCutThatLeavesNoSignHidesNoEdit`, which is marked as outside assumption A1.
