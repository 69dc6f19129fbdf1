# A `chmod` was lost if its version was rolled back from and deleted

**Found by** a model tester, on agents.

**How it showed.** An operator closed a file, rolled back, and deleted the bad version. The file was open in the next release.

**Cause.** The closing was read from the rejected version only when the next one was made.

**Fix.** The older version [is closed as soon as the rollback is seen](../rules-for-modes-and-rollbacks.md), and hands that on.

**Second fix.** A `chmod` is now [recorded outside any version](../recorded-access.md), when the agent stops, switches or looks at every file.
It outlasts the version and the name. What was both changed and deleted between two looks was [still lost](deleted-file-loses-its-chmod.md).

A kill could also leave a read-only folder writable, since a folder must be writable to be moved. The file `granting` now announces such a move.

**Tests.** `TestAChmodOutlastsTheOnlyVersionThatHadTheFile`, `TestAKillWhileACopyIsPublishedOpensNothing`, `TestAFileStaysClosedThoughItsVersionIsDeletedBeforeTheRollbackIsSeen`,
`TestAFileClosedBeforeARollbackStaysClosedThoughItsVersionIsDeleted` and `TestARollbackKeepsTheOperatorsClosingsAndNotTheSources`.
