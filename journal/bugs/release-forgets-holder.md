# With no roster, a holder that is away across a release is left behind

**Found by** a model tester, in fleets with long faults. dea0d410 has it too.

**How it shows.** A holder is paused or cut off. A release comes, and the other `get`s are run again, finish and leave. It then waits, and names an `--overdraft`.

**Cause.** A node stays for those that it has seen in a seat of this version. A new run has seen nobody.

**A limit.** Recording the holders on disk was weighed. A silent holder is waited for without end, and where there is no roster machines vanish for good.
One of those would then hold every later night, with no `fleet remove` to end that. A clock would only move the hour. Agents, or a roster, avoid it.

**Test.** `TestAHolderThatIsCutOffAcrossAReleaseIsWaitedFor` in internal/fleettest is expected to fail.
