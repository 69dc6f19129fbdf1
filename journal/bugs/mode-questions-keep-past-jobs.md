# Under `--seal`, an agent kept its past jobs in memory

**Showed.** With a release every few seconds, of a file with 64,000 pieces, an agent's peak was 209 MiB after 3 releases and 261 MiB after 9. No release of mete had this.

**Found by.** The outside check of [kept-versions-fill-memory](kept-versions-fill-memory.md).

**Cause.** An agent keeps a question for each version, with which it asks the vault for modes later. The question held the job's whole policy, and two functions in that led back to the job's node.
So the version in use kept its node through the next sync, and the others kept theirs until the next round of questions, about 15 s later. A heap dump showed three nodes, of about 55 MiB each.

**Fix.** A question keeps nothing that leads to a node, and each new question drops those that are spent. That check now peaks at 189 MiB after 24 releases, with a live heap of at most 97 MiB in place of 185.

**Test.** `TestQuestionsForTheVaultKeepNoPastJobInMemory` and `TestTheQuestionForModesDoesNotKeepItsNodeInMemory`.
