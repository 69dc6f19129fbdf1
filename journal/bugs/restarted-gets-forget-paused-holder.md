# With no roster, a restart ends a `get`'s wait for a paused member

**Showed.** Five finished nodes were waiting for a paused sixth. Each was restarted on the same version, and exited within seconds. The sixth then waited without end.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node with no roster keeps its partners only in memory. Once it has the whole copy it takes no seat, so it finds none again.

**Fix.** A note beside the output names the unfinished holders, and the next run of the same job stays for them as the last did. See [the design](../waits-across-restarts.md).

**Test.** `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` in internal/fleettest/nightly.
