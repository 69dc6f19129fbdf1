# The version that a slow hook was at work in was pruned under it

**Showed.** With `--keep 1`, a release came while the hook ran. Its files vanished, and it failed. One that walks the tree and loads what it finds would have loaded half.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** The hook's folder was spared only among folders of data that `--keep` kept anyway.

**Fix.** It is spared for as long as the hook runs, and pruned within five seconds of its end, or at the next switch if a sync is under way.

**Cost.** Room for one more version meanwhile. A sync that finds the disk full prunes it all the same, and is tried again: a hook that hangs must not stop the data.

**Test.** `TestTheVersionInWhichTheHookIsAtWorkIsPrunedOnlyAfterwards` fails without the fix.
