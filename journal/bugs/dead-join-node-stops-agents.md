# Agents with no roster forgot each other at each release

**Found by** a model tester, on nodes that come and go.

**How it showed.** With the node of `--join` dead, five live agents read nothing of the next release.

**Cause.** Each job's swarm knew only the addresses of `--join`.

**Fix.** Each second the node gives the core eight addresses from the process's directory, which outlasts the job (`step.Met`). They take turns with `--join`, so stale ones hold nothing up. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestAgentsSyncANewReleaseWhileTheNodesOfJoinAreDown`, in internal/fleettest.
