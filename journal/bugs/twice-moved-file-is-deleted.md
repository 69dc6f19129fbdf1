# A file that two failed runs of --prepare both move in is deleted

**Shows.** `--prepare` moves a file into the version, and fills the disk. Its next run moves in another file of the same name and bytes, and fills the disk too. The agent deletes both, though the bytes may be nowhere else.
The same holds if the second file is the first MiB or more of the first.

**Found by.** The author of [the last fix](full-disk-deletes-moved-file.md), by reading it.

**Cause.** Two such runs look just like a command that makes that file. The agent takes it that a third run will make it too, and needs its room.

**Open.** To keep one copy was rejected, since a disk with room for the output only once would then never finish. See [who made a file](../who-made-a-file.md). A command that copies the file loses nothing.

**Test.** `TestAFileThatTwoFailedRunsHaveMovedInIsKept` marks it, at the level of the comparison.
