# A version that was fetched again during its hook never got the hook's index

**Found by** a model tester, on the operator's tools. Release dea0d410 has it too.

**How it showed.** The operator deleted the version in use during a slow hook. That had its files open, and so succeeded. The new folder had no index, even after a restart.

**Cause.** The hook's success was recorded for the version's name, which by then was another folder's.

**Fix.** If the agent has found the version removed during a run, that run is not recorded, and the switch to the new folder starts another.
[The limit of three removals](bug-hook-removes-version-rebuys.md) applies. To compare the folder's inode was weighed, but ext4 gives the new folder the old one's number.

A hook that ends before the agent has noticed the removal, within two of its checks, still counts as a success. That looks just like a hook
which moves its version away as its last step, and such a hook must not run twice.

**Test.** `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns`, which failed before.
