# A version that `current` reached through another link was pruned

**Found by** a model tester, on [the fix that allowed any link there](pointed-current-blocks-releases.md). No release had it.

**How it showed.** `current` led to a link `good`, and that to an old version. After a restart with a lower `--keep`, the version was gone.

**Cause.** Pruning knew the version in use only by the name in the link. Before that fix, the agent had refused to start.

**Fix.** Just before it removes a version, the agent follows `current` to its end, and spares the version if that lies in it.

**Test.** `TestAVersionThatCurrentReachesThroughAnotherLinkIsNotPruned`, which failed before.
