# Nobody checked the version in use during a roll-out

**Showed.** A node that stayed on the old release neither scrubbed nor repaired it, and `status --wait` passed with its `current` empty.

**Found by.** A model tester.

**Cause.** Only the running job's folder was watched, and that job was the new release's.

**Fix.** [The caretaker](../version-in-use.md) watches the version in use whichever job runs, and has a job repair it. A restart in a roll-out syncs the current release first, which also applies a new selection.

**Test.** `TestTheVersionInUseIsRepairedAndStaysHeldWhicheverJobRuns` and `TestARestartInARolloutAppliesANewSelectionToTheVersionInUse`.
