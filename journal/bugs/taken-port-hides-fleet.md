# A node that missed the port of --join could never be found

**Found by** a model tester, on nodes that come and go.

**How it showed.** `get A --detach && get B` hung on every node.

**Cause.** The second `get` took any free port, said nothing, and never tried the wanted one again.

**Fix.** It tries each second, listens there too, and names the port while it waits. It might then take the port of a node on its machine that is restarting. So a node whose `--listen` is in use asks the holder to yield before it fails. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestNodesListenAtThePortOfJoinOnceItIsFree`, in internal/fleettest.
