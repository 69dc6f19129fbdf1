# The scrub bought again a file that the hook had consumed

**Showed.** The dataset was one file, which the hook unpacked and removed. At the scrub's next piece all of it was bought again: 600 chunks for 300.

**Found by.** A tester of the agent, as a way round [unpacked-single-file-rebuys](bug-unpacked-single-file-rebuys.md).

**Cause.** Only the agent's own look at the version allowed for the hook. The scrub took the missing pieces for rot.

**Fix.** An agent's scrub leaves alone a version that is gone or emptied. The agent's look decides about that.

**Cost.** None.

**Left.** Where a tree keeps any visible name, the scrub still restores a file that is missing, whoever took it.

**Test.** `TestTheScrubBuysNoFileThatAHookHasConsumed` fails without the fix.
