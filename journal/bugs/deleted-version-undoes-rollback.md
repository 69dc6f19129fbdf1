# Deleting the bad version undid the rollback from it

**Found by** a model tester, on agents, from reading the code. It then showed on the real program.

**How it showed.** An operator turned `current` back, and deleted the bad version with its state. After a new roster or
ETag, the agent fetched that release again and switched to it.

**Cause.** Only the version's own records said which release had been rejected.

**Fix.** The agent's history has its digest too.

**Cost.** By the digest alone, [a mended link passed for the rejected release](mended-release-passes-for-rejected.md).

**Test.** `TestARollbackOutlastsTheDeletionOfTheBadVersion`.
