# A file that two failed runs of --prepare both moved in was deleted

**Showed.** `--prepare` moved a file into the version, and filled the disk. Its next run moved in another file of the same name and bytes, and filled the disk too. The agent deleted both, though the bytes were nowhere else.
The same held if the second file was the first MiB or more of the first.

**Found by.** The author of [the last fix](full-disk-deletes-moved-file.md), by reading it. It was then played on real processes.

**Cause.** Two such runs look just like a command that makes that file. The agent took it that a third run would make it too, and needed its room.

**Fix.** No number of runs shows that the next will make a file, so the agent no longer guesses. It deletes a leftover only if a namesake that stays begins with all its bytes.
It first syncs that namesake, and checks that neither file has changed during the comparison. The hashes of files that were made twice, and the count of runs, are gone.

**Cost.** The longest cut output keeps its room until a run passes. Under `--keep` with an age, more old versions may go for it. A disk with room for the output only once stays full,
and the error names the folders and `--delete-foreign`, which finishes there as before. See [who made a file](../who-made-a-file.md).

**Tests.** `twice.sh` in `agent-room-commands.txtar`, with `mv` and with `cp` and `rm`, and `TestALeftoverGoesOnlyIfAnotherFileHasItsBytes`.

**Since then.** Under `--release` the error named `releases/NAME/.set-aside-*`, which does not exist (advice-names-no-folder, found by a model tester). It now names the version's own folder. No test holds that.
