# A rollback left the hook's work on the wrong release

**Showed.** The operator pointed `current` from B back to A, and the agent restarted during an upload. The hook ran on A, and did not run when the link was pointed at B again.

**Found by.** A model tester, on agents.

**Cause.** An agent that could begin no job owed the hook to whatever `current` led to. The link's return did not make the hook due.

**Fix.** It owes the hook only to the version that it chose. The link's return makes the hook due, which runs it unless its last success was for that data.

**Test.** `TestAStalledAgentOwesTheHookOnlyToTheVersionThatItChose` and `TestAHookThatWasCutShortRunsWhenTheLinkIsPointedBack`.
