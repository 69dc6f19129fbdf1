# A full disk in --prepare deleted a file that the command had not made

**Showed.** The agent's own user wrote two notes into a version while `--prepare` ran. The command filled the disk, and both notes were deleted.

**Found by.** A model, from reading the code. It was then played on real processes.

**Cause.** Whatever was born during the run, and had the agent's owner, counted as the command's.

**Fix.** A file is set aside, and is deleted only once a later run has made it again. See [who made a file](../who-made-a-file.md).

**Left.** Output that differs in each run keeps its room. `TestOutputThatDiffersInEachRunGivesBackItsRoom` is marked.

**Tests.** `bystander.sh` in `agent-room-commands.txtar`, and `TestALeftoverGoesOnlyIfAnotherFileHasItsBytes`.
