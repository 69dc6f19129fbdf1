# With no roster, a holder that is away across a release is left behind

**Found by** a model tester, in fleets with long faults. dea0d410 has it too.

**How it shows.** A holder is paused or cut off. A release comes, and the other `get`s are run again, finish and leave. It then waits, and names an `--overdraft`.

**Cause.** A node stays for those that it has seen in a seat of this version. A new run has seen nobody.

**Fix.** This was first listed as a limit: a silent holder is waited for without end, and where there is no roster machines vanish for good. But that rules out only an endless wait.
A run of a new version now stays for the last run's unfinished holders until ten minutes after its start. See [the design](../waits-across-restarts.md).

**A limit.** A holder that stays away for longer is still left behind. One case of the test marks that.

**Test.** `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` in internal/fleettest/nightly.
