# The wait missed a mirror behind the same URL

**Showed.** `--wait` exited with 0 straight after a publish, while no agent had the release.

**Found by.** A model tester.

**Cause.** One agent checked the vault for all that had the same URL.

**Fix.** Every agent checks the vault for a wait, and counts as current only after its own check. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestAWaitNeedsEachAgentsOwnCheck`.
