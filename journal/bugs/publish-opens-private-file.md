# `publish` put a private file in a repository that everybody could read

**Found by** a model tester.

**How it showed.** A file of mode 600 lay in an object of mode 644, and `publish` exited with 0.

**Cause.** The guard only warned, unless it was making the folder.

**Fix.** `guardAccess` compares the readers of the repository with those of each closed entry, and refuses before it writes. `--allow private` waives that. See [the design](../access-as-a-side-effect.md).

**Test.** `TestNoCommandChangesWhoCanRead` and `TestPrivateDataGoesToAnOpenFolderOnlyIfThatIsAllowed`.
