# The agent changed a waiting release under a job that held it

**Showed.** A job held a release that was waiting in a roll-out. At the switch the agent replaced and deleted its `--local` files, to follow changes in the version in use (switch-changes-held-local-files).
An agent that was restarted with a new `--prepare` ran the command in that folder too (added-prepare-runs-in-held-release).

**Found by.** A model tester. e4c7020e replaces the files too. The second case came with the test of waiting releases, since then.

**Cause.** Only a second run of `--prepare` looked for a hold.

**Fix.** A held version keeps the local files that it has, and only gains new ones. A new `--prepare` gets a new folder, as that second run does, and the held one is no longer offered. Both shut out new holds while they work.

**Tried.** The first fix gave the release a new folder in both cases. A model tester found that indexes which had been built in the waiting release were then left behind (new-folder-drops-waiting-local-files),
and that a rejected release was still offered in its held folder (rejected-release-stays-offered).

**Cost.** After such a switch, the version in use has the earlier copy of a local file that was rebuilt meanwhile. The agent logs that, and sets the rebuilt file aside with its version.

**Test.** `TestNoSwitchOrNewCommandChangesAReleaseThatAJobHolds`, `TestNoJobStartsOnAHeldReleaseThatANewCommandRejects` and `TestACanaryReturnsToAHeldReleaseAsTheJobHasIt`.
