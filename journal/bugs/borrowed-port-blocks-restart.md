# A node took the port of another fleet's agent while that restarted

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md), which caused it.

**How it showed.** The agent failed with "address already in use".

**Cause.** Every node with no roster borrowed the port of `--join`, though only one whose machine is named there is sought at it.

**Fix.** It borrows the port only if an address of `--join` is its own. Behind NAT it cannot tell, and keeps to the port that it got.

**Test.** `TestANodeThatIsNotInJoinLeavesThePortToItsOwner`.
