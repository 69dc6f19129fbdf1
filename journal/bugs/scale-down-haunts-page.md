# A running page counted stopped nodes as down

**Showed.** After 54 of 60 agents got SIGTERM together, the metrics counted about ten as down.

**Found by.** A model tester.

**Cause.** A goodbye went to about twelve nodes, which could all be leaving too.

**Fix.** A node that is leaving says so, and the caller goes on to others until some that stay have its roll, with its goodbye. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestAPageMissesNoGoodbyeWhenMostNodesLeaveAtOnce`.
