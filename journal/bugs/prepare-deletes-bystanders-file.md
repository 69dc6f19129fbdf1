# A full disk in --prepare deleted a file that the command had not made

**Showed.** The agent's own user wrote two notes into a version while `--prepare` ran. The command filled the disk, and both notes were deleted.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** Whatever was born during the run, and had the agent's owner, counted as the command's.

**Fix.** A file is deleted only if one of the command's processes was seen to have it open for writing, or if its bytes are set aside already. See [who made a file](../who-made-a-file.md).

**Left.** Files that were not seen are set aside, and keep their room. `TestOutputThatAServerWritesForACommandIsKnownAsItsOwn` is marked.

**Tests.** `bystander.sh` in `agent-room-commands.txtar`, and `TestALeftoverCountsAsSetAsideOnlyIfAllItsBytesAre`.
