# `--delete-foreign` disowned a copy whose files had all been unpacked

**Showed.** After `gunzip copy/*.gz`, every later release was refused.

**Found by.** A model tester, on the output. It came with the fix of [wrong-out-deletes-folder](wrong-out-deletes-folder.md).

**Cause.** A copy had to hold at least one of its files.

**Fix.** [The folder itself is now known](one-file-dooms-users-folder.md), by its number and age.

**Cost.** On a disk with no birth times, such a copy needs `--force` once.

**Test.** `TestAFolderIsKnownByItsNumberOnlyIfItIsOldEnough`.
