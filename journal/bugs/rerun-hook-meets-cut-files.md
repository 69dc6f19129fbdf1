# A hook ran again on the cut files of its failed run

**Showed.** After a full disk, a hook that skips finished work took an index of 14.6 MB for the whole 17 MB, and succeeded.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** The agent removed nothing from a version in use.

**Still open.** 079822b7 cleared the version after a full disk. That [deleted a file's only copy](full-disk-deletes-moved-file.md) and [dropped a `--local` file](rerun-hook-drops-local-file.md), which was worse, and so it was undone.
In a version that is in use, the hook's files cannot be told from a job's, and its changes to older files cannot be undone. See [who made a file](../who-made-a-file.md).

**Test.** `TestAHookRunsAgainWithoutWhatAFailedRunHasWritten` is marked.
