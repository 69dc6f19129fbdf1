# A `get` whose scrub found damage that it could not mend exited with 0

**Showed.** Under `--linger` a file of the copy grew, and the disk had no room for a second copy of it. `get` stopped serving and exited with 0, without a word.

**Found by.** A tester of the agent, attacking [scrub-misses-appended-file](scrub-misses-appended-file.md).

**Cause.** Such damage puts no piece in doubt, so the copy still counted as whole, and that hid the error.

**Fix.** What the scrub has found amiss counts against the copy for as long as it is so. The run ends with status 1 and the error.

**Cost.** None.

**Test.** `TestDamageThatTheScrubCannotMendFailsTheRun` fails without the fix.

**Second fix.** If the file grew again just after the mend, `get` stayed past its `--linger`, waiting for a repair that was not running (writer-outlasts-linger, found by the same tester).
It now waits only for a repair of pieces, and exits with 1. `TestAFileThatGrowsAgainAtEachMendDoesNotOutlastTheLinger` hangs without that.
