# A version that is fetched again during its hook never gets the hook's index (open)

**Found by** a model tester, on the operator's tools. Release dea0d410 has it too.

**How it showed.** The operator deleted the version in use during a slow hook. That had its files open, and so succeeded. The new folder had no index, even after a restart.

**Cause.** The hook's success was recorded for the version's name, which by then was another folder's.

**Tried, and undone.** A run was not recorded if the agent had found its version removed meanwhile. A model tester then showed that a hook
which moves its version away and works on succeeded three times, and had the release bought four times (moving-hook-runs-thrice). That is plainer use.

**Left.** The agent cannot see who removed the version. If it was the hook, that must not run again, and if it was the operator, it must.
An open descriptor would tell a move from a deletion, but a hook may also copy its version and then delete it.

**Tests.** `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns` is expected to fail. `TestAHookThatMovesItsVersionAwayAndWorksOnRunsOnce` failed under the fix that was undone.
