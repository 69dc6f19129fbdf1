# The version that a slow hook is at work in was pruned under it

**Showed.** With `--keep 1`, a release came while the hook ran. Its files vanished, and it failed. One that walks the tree and loads what it finds would have loaded half.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** The hook's folder is spared only among folders of data that `--keep` keeps anyway.

**Tried.** To spare it for as long as the hook runs. A tester of that found two new bugs. On a tight disk the hook's next run began beside the spared version, ran out of room, and left half an index in `current`.
And with `--keep 1` the spared version shared hard links with `current`, even for root, so a hook that edits a file in place changed the copy in use. To copy those files would let a hook that hangs jam a tight disk.
A changed copy is worse than a hook that fails and then runs on the newest version, so it was undone.

**Fix.** A run pins its version, under the same lock as it reads the link. Pruning leaves a pinned version to the hook, which removes it when the run ends and before the next begins, so that has the room.
No sync inherits from a version that waits for this. While a hook runs, `--keep 1` is no reason to share files by hard links. That answers both bugs of the first try.

**Cost.** A hook that hangs holds one more version on the disk. If that fills it, the sync fails and says so; no copy is changed.

**Test.** `TestTheVersionInWhichTheHookIsAtWorkIsPrunedOnlyAfterwards` fails without the fix. `TestAHookThatEditsItsOldVersionLeavesTheNewOneAlone` guards against the first try's bug.
