# Members left a second after a follower's links were reset

**Found by** a model tester, on nodes that come and go.

**How it showed.** The follower stood at a third of the data, in twelve syncs of twelve.

**Cause.** The members stayed for one second, and the follower backed off for at least as long.

**Fix.** The follower calls back at once. A node stays 31 s for a follower whose link broke unannounced, which covers a restart too. A follower that dies therefore delays its neighbours by that much. `partingGrace` and `bereft` are gone. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** The `reset` rows of `TestNobodyIsLeftBehind`, in internal/fleettest.
