# A power cut on a disk inside the source hid an edit

**Showed.** An ext4 disk inside the source kept a write, lost its ctime, and was mounted again. `get` from the path and from a running `mete vault` kept the old bytes, and so did `mete seal --reuse`.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** Only the mount of the top disk counted, since one ID for all disks made a tree cost a whole read whenever one had been away.

**Fix.** Each fact, and each hash of the vault's, records the mount of its file's own disk. The disk is found by `stat`, since a name may lead through a link.

**Cost.** The files of an inner disk are read again after each new mount of it, even a clean one, as those of the top disk are. Only root could tell the two apart.
An outside check forbade that read, and [was corrected](../outside-checks/unmounted-subfolder-empties-copy.patch) to allow it once.
A source with such a disk takes one more `stat` for each file in each sync. A seal has one ID for all disks, so `--reuse` reads every file after any of them was mounted again.

**Tests.** `TestAChangeTimeProvesAFileOnlyWithinOneMount`, `TestAFileGoesByTheMountOfItsOwnDisk` and `TestAVersionOutlastsAMountOnlyWithItsBytes`.
