# A hook ran again on the cut files of its failed run

**Showed.** After a full disk, a hook that skips finished work took an index of 14.6 MB for the whole 17 MB, and succeeded.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** The agent removed nothing from a version in use.

**Fix.** Right after such a failure it deletes what it has seen the hook write, and sets aside the rest of that run's changes. See [who made a file](../who-made-a-file.md).

**Test.** `debris.sh --hook` in `agent-room-commands.txtar`.
