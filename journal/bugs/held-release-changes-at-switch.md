# The agent changed a waiting release under a job that held it

**Showed.** A job held a release that was waiting in a roll-out. At the switch the agent replaced and deleted its `--local` files, to follow changes in the version in use (switch-changes-held-local-files).
An agent that was restarted with a new `--prepare` ran the command in that folder too (added-prepare-runs-in-held-release).

**Found by.** A model tester. e4c7020e replaces the files too. The second case came with the test of waiting releases, since then.

**Cause.** Only a second run of `--prepare` looked for a hold.

**Fix.** Both now get the release a new folder, as that second run does, and both shut out new holds while they work. A held version that has been in use keeps the files that it has, and only gains new ones.

**Cost.** A held release whose local files are outdated takes the room of one more version. Files that somebody wrote into its old folder stay there, and are set aside with it.

**Test.** `TestNoSwitchOrNewCommandChangesAReleaseThatAJobHolds` and `TestACanaryReturnsToAHeldReleaseAsTheJobHasIt` fail without the fix.
