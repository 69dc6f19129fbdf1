# The recipe for a lost pointer picked a backup's list

**Showed.** After `cp -r` of a backup and the recipe, `--forget` deleted every later release.

**Found by.** A model tester.

**Cause.** Nothing but their files' times put lists in order.

**Fix.** Lists are numbered, in their text and their keys. The recipe takes the highest. `publish` and `--forget` refuse a pointer that is behind a list. See [one client for readers and writers](../one-client.md).

**Test.** `TestAPointerThatWasPutBackLosesNoLaterRelease` and `TestTheManualsRecipesForBackupAndRestoreWorkAsWritten`.
