# A hook's success was made durable, and its files were not

**Showed.** Under `strace`, an agent synced its record of the hook's success, and none of the index that the hook had written. A power cut could so leave an empty index, for which the hook never ran again. No power was cut.

**Found by.** A lead from a tester of operations, and then on real processes.

**Cause.** Few commands sync what they write.

**Fix.** The agent syncs what the hook has added to the version, and the folders that name it, before it writes the record. If the disk fails that, the hook has failed.

**Cost.** One `fsync` for each of the hook's files, beside the syncing of data.

**Left.** What the command writes elsewhere, or after it has returned, or where the agent may not read, is the command's to sync.
No promise covers those files.

**Test.** `TestAHooksFilesAreDurableBeforeItsSuccessIs`, which fails without the fix.
