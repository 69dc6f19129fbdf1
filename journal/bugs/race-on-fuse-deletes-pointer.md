# On FUSE the loser of a race deleted the pointer

**Showed.** Two rollbacks through two bindfs mounts left no pointer.

**Found by.** A model tester.

**Cause.** A writer stops its rival by deleting the source of its rename. libfuse hides an open target before it finds that, and then deletes it.

**Fix.** On FUSE the first claim is a lock that no writer breaks. See [one client for readers and writers](../one-client.md).

**Test.** `TestAFoldersSwapLosesNoWrite`.
