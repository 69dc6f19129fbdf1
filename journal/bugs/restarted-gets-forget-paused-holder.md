# With no roster, a restart ends a `get`'s wait for a paused member

**Showed.** Five finished nodes were waiting for a paused sixth. Each was restarted on the same version, and exited within seconds. The sixth then waited without end.

**Found by.** A model tester, at e4c7020e.

**Cause.** A node with no roster keeps its partners only in memory. Once it has the whole copy it takes no seat, so it finds none again.

**Fix.** A note beside the output names the unfinished holders, and the next run of the same job stays for them as the last did. See [the design](../waits-across-restarts.md).

**Test.** `TestWithNoRosterGetsStayForTheLastHolderThroughRestarts` in internal/fleettest/nightly.

**Not explained.** The tester's check was run seven times on the mended build, and the five nodes stayed each time. In one run, on a very busy machine, the paused member had no exact copy 150 s after its pause,
and had reported no wait. That run's logs were not kept. In the other six it finished within 25 s, after pauses of 35 to 70 s.
