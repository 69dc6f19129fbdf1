# On FUSE, a rerun with no change made `--delete-foreign` refuse its own copy

**Found by** a model tester. The fix of [reused-inodes-doom-users-folder](reused-inodes-doom-users-folder.md) exposed it.

**Cause.** A finished job judged its copy by its own record only if it had a stage. Otherwise it went by none, and marked
each file that was in doubt as edited. Where stamps prove nothing, that was every file.

**Fix.** It always goes by its own record.

**Cost.** On tmpfs, FUSE and network disks, a rerun reads the copy once more.

**Test.** `output-idle-rerun.txtar`.
