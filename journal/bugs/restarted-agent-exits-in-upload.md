# An agent that restarted during an upload exited

**Found by** a model tester, on the sources.

**How it showed.** An agent exited with 1 if it started while a bucket denied a key that was still to come, or while a name was both a file and a folder.
It also did while its local list of checksums was empty (half-written-list-ends-agent). An agent that kept running waited, and synced.

**Cause.** At the start, such errors were taken for the operator's mistakes.

**Fix.** An agent whose folder already has a version reports them and tries again. One that has none still exits, since its command may well be wrong.

**Test.** `TestAnAgentWithAVersionOutlivesARestartInMidUpload` in internal/fleettest.
