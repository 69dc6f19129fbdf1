# With `--files-from-checksums`, a folder that the source had closed never opened again

**Found by** a model tester, on the output.

**Cause.** The receipt said what had been withheld only from listed entries and the top, so the narrow mode passed for the operator's.

**Fix.** It says so of every folder, which replaces the special case of the top.

**Test.** `TestAnAgentFollowsModesThatAreNoPartOfItsJob`.
