# A file that passes away after the hook has it run again at every restart (open)

**Showed.** A hook left a job running, which wrote `idx.tmp` and later renamed it. The hook ran three times in three starts of the agent. 0790001 ran it once.

**Found by.** A tester of the fixes.

**Cause.** The agent records what the version holds when the hook exits, and takes any name that is missing later for lost work. Each rerun records the passing name again.

**Left.** No fix was tried. A name that the hook's own job took away looks like one that somebody deleted, and a lost index is worse than a run too many.
Have the hook wait for its jobs, or keep their temporary files outside the version.

**Test.** `TestAFileThatPassesAwayAfterTheHookDoesNotRunItAgain` is expected to fail.
