# Nodes could not meet through a `--join` node that had not begun the job

**Found by** a model tester of nodes that come and go, as a lead.

**How it showed.** With no roster, the only node in `--join` was an agent outside its `--hours`. The other eight never found each other.

**Cause.** Referrals come only on a job's links. The idle agent knew every caller from its introductions, but nobody asked it.

**Fix.** A node that has no link, or too few members in reach, asks a node of `--join` for the start of its directory every five seconds, and calls those addresses.
They stay out of its own directory, or nodes would keep telling each other, and `mete status`, of addresses that are long dead.

**Test.** `TestNodesMeetThroughAnAgentThatHasNotBegunTheJob` in internal/fleettest, which failed before.
