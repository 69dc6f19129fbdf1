# A node tried only 64 addresses of --join

**Found by** a model tester, on nodes that come and go.

**How it showed.** With one live node among 160 addresses, at least half of the late nodes never found it.

**Cause.** The swarm kept one random sample for good.

**Fix.** It goes round the whole list, four addresses a second while they refuse. `maxJoin` is gone. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestEveryAddressOfALongJoinIsTried`, in internal/fleettest.
