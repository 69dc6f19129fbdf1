# A version that is fetched again during its hook never gets the hook's index

**Found by** a model tester, on the operator's tools. Release dea0d410 has it too.

**How it showed.** The operator deleted the version in use during a slow hook. That had its files open, and so succeeded. The new folder had no index, even after a restart.

**Cause.** The hook's success was recorded for the version's name, which by then was another folder's.

**Tried, and undone.** A run was not recorded if the agent had found its version removed meanwhile. A model tester then showed that a hook
which moves its version away and works on succeeded three times, and had the release bought four times (moving-hook-runs-thrice). That is plainer use.

**Fix.** The agent cannot see who removed the version, so it goes by what was lost. It keeps the folder open during the run. If the name then leads elsewhere,
the run counts only if the old folder can still be read and holds nothing but the dataset. Otherwise the hook runs once more in the new folder.
So a hook that only moves its version away still runs once. One that deletes its version, or adds to it and moves it, runs twice, and costs one more copy.

**Tests.** `TestTheHookRunsAgainIfItsVersionIsFetchedAgainWhileItRuns` and `TestAHookThatMovesItsVersionAwayAndWorksOnRunsOnce`.
