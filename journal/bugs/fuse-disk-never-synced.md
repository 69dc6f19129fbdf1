# On a FUSE disk a tree was published with nothing synced

**Showed.** After a power cut just behind `done`, 200 of 200 small files were wrong, through bindfs and through mergerfs.

**Found by.** An outside test of 0790001.

**Cause.** For over 32 changed files one `syncfs` stood for their syncs. The kernel does not pass that to a FUSE daemon, and reports
success. Before Linux 5.8 it also keeps quiet about failed writes, on any disk.

**Fix.** `syncfs` is used only on ext4, XFS, btrfs, F2FS and tmpfs, and from Linux 5.8 on. Elsewhere each file is synced.

**Cost.** Many small files sync more slowly on other disks, overlayfs and NFS among them, and on older kernels. That was not measured, and
no older kernel was run.

**Test.** `TestAnUnknownDiskIsSyncedFileByFile` and `TestSyncfsIsTrustedOnlyWhereItTells` fail if every disk is trusted.
