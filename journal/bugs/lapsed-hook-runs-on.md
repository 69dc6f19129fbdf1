# A stalled machine's hook ran beside the next holder's

**Showed.** Two machines shared an agent's folder, and one stalled with its hook running. The other took over and started the hook again.

**Found by.** A model, while it mended [late-call-outlasts-claim](late-call-outlasts-claim.md).

**Cause.** The machines do not see each other's locks, and nothing else recorded a running hook.

**Fix.** The hook's lock file names its mount until the guard has seen the hook end. Another machine starts no hook while that record stands, and tells the operator which file to remove. So a machine that dies in mid-hook holds up the next one's hook, but not its syncs.

**Test.** `TestNoHookStartsWhileAnotherMachinesIsOnRecordAsRunning`.
