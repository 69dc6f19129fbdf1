# A file that passes away after the hook had it run again at every restart

**Showed.** A hook left a job running, which wrote `idx.tmp` and later renamed it. The hook ran three times in three starts of the agent. 0790001 ran it once.

**Found by.** A tester of the fixes.

**Cause.** The agent records what the version holds when the hook exits, and takes any name that is missing later for lost work. Each rerun records the passing name again.

**Fix.** The work counts as lost only if nothing of it is left, hidden files apart.

**Cost.** To delete one index of two does not run the hook again; nor did it in 0790001. A hook whose only file in the version passes away still runs again.

**Test.** `TestAFileThatPassesAwayAfterTheHookDoesNotRunItAgain` failed before the fix.
