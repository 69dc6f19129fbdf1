# An agent deleted the version that a running job was using

**Found by** a model tester, in a week of releases beside a running BLAST job.

**How it showed.** At the third release after the job began, `blastn` failed with missing files. The agent logged nothing about it.

**Cause.** Pruning spared only `current` and the hook's version, and a reader had no way to hold one.

**Fix.** A shared `flock` holds a version, `mete run` takes one, and the default `--keep` has an age of one day. See [holds-and-pins](../holds-and-pins.md).

**Tests.** `TestAHeldVersionIsPrunedOnlyOnceItIsLetGo`, `TestRunHoldsItsVersionUntilItsCommandEnds` and `TestAVersionIsKeptForItsAgeFromWhenCurrentLeftIt`.
