# A standby kept the source's `chmod` from the version in use

**Found by** a model tester, on agents over many releases.

**How it showed.** Only the standby was closed.

**Cause.** The top folder's mode was applied to the job's own folder alone.

**Fix.** It is applied to the folder that is shown too.

**Test.** `TestAStandbyLeavesNoClosedFolderOpen`.
