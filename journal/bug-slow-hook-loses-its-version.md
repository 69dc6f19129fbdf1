# The version that a slow hook is at work in is pruned under it (open)

**Showed.** With `--keep 1`, a release came while the hook ran. Its files vanished, and it failed. One that walks the tree and loads what it finds would have loaded half.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** The hook's folder is spared only among folders of data that `--keep` keeps anyway.

**Tried.** To spare it for as long as the hook runs. A tester of that found two new bugs. On a tight disk the hook's next run began beside the spared version, ran out of room, and left half an index in `current`.
And with `--keep 1` the spared version shared hard links with `current`, even for root, so a hook that edits a file in place changed the copy in use. To copy those files would let a hook that hangs jam a tight disk.
A changed copy is worse than a hook that fails and then runs on the newest version, so it was undone.

**Test.** `TestTheVersionInWhichTheHookIsAtWorkIsPrunedOnlyAfterwards` is expected to fail.
