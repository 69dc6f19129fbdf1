# A power cut on a disk inside the source hid an edit

**Showed.** An ext4 disk inside the source kept a write, lost its ctime, and was mounted again. `get` from the path and from a running `mete vault` kept the old bytes, and so did `mete seal --reuse`.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** Only the mount of the top disk counted, and a restart of the machine.

**Fix.** Each hash of the vault's records the mount of its file's own disk. A seal has one ID for all disks, so `--reuse` reads every file after any of them was mounted again.

**Left.** A sync from the path still keeps the old bytes, until the machine restarts. Commit bfd46ef9 mended that too, by recording each file's own disk in its facts, and that part was undone.
Once the disk is mounted again, nothing tells a cut from a clean unmount, so a node must read the disk again after both or after neither. And [a disk that has been away must cost no reads](unmounted-subfolder-empties-copy.md).
See [unseen-power-cut-hides-edit](unseen-power-cut-hides-edit.md).

**Tests.** `TestAVersionOutlastsAMountOnlyWithItsBytes`. `TestAPowerCutThatLeavesNoSignHidesNoEdit` is marked for what is left.
