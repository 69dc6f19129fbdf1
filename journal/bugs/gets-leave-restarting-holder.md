# With no roster, finished `get`s leave a member that is slow to start again

**Showed.** An unfinished member was killed and started again during an outage of the vault. The others exited 31 s later, and it then waited without end.

**Found by.** A model tester, at e4c7020e.

**Cause.** A partner is given up after 30 s of refusals. A `get` answers for no job until it has looked at the vault and imported its saved data, so one that is starting looks like one that has gone.

**Fix.** If the last run ended unfinished and had partners, the next binds its port as soon as it has the lock, and answers nothing until it has a job. Its partners take it for a paused node. After ten minutes with no job it frees the port. See [the design](../waits-across-restarts.md).

**Test.** `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` in internal/fleettest/nightly.
