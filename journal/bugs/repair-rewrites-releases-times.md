# A repair gave a release the times of the folder

**Showed.** One name gave two trees.

**Found by.** A model tester.

**Cause.** The new seal was made wholly from the folder and the repository's present cut.

**Fix.** Times, pieces, mounts and history come from the release's own seal, and the times from its index if the seal is lost. See [one client for readers and writers](../one-client.md).

**Test.** `TestARepairChangesOnlyWhereBytesLie`.
