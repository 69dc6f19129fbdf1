# With no roster, a first night's jobs begin late

**Showed.** With 800 agents, three addresses of `--join` and a list of 280 kB, jobs began after 4 to 8 s, against 1.3 s with a roster. Twelve nodes bought the list.

**Found by.** A run of 800 agents on 100 machines.

**Cause.** Every node called the nodes of `--join`, which were busy with introductions. It hung up after 1.5 s and called again, so nobody was told that it was first, and the list spread only by polls.

**Fix.** Nodes first meet at the nodes that they know, never hang up on a meeting point, and buy a short list once in each region; see [the decision](../sections-wait.md).

**Test.** `TestAFleetWithNoRosterSparesItsNodesToJoinAndItsLongLinks` in internal/sections.
