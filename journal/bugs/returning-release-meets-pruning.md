# `current` was pointed at a version that was being pruned

**Found by** a model tester, on agents, from reading the code. It then showed on the real program, in three aimed runs of four.

**How it showed.** A slow hook kept an expired version on the disk, and the vault went back to that release just as the
hook ended. `current` then led to nothing for a second, under `--every 1s`.

**Cause.** The hook's goroutine prunes such a version. `twin` chose it without asking.

**Fix.** `twin` calls off that pruning, or passes over the folder if it has begun.

**Test.** `TestAReturningReleaseIsNeverShownFromAFolderThatIsBeingPruned`.
