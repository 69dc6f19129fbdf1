# A restarted node never fetched from the partners that called it

**Found by** a model tester, on nodes that come and go.

**How it showed.** The only node of `--join` was restarted once the rest were done. It and they waited for each other for ever.

**Cause.** A partner's call states its address, but only the code for leaving saw that.

**Fix.** Such calls now fill the directory, as links and introductions do, and the swarm calls whoever is in it. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** The `seats/restart` rows of `TestNobodyIsLeftBehind`, and `TestAWipedAgentThatIsAloneInJoinIsRefilled`, in internal/fleettest.
