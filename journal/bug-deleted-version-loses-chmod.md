# A `chmod` was lost if its version was rolled back from and deleted (narrowed, and open)

**Found by** a model tester, on agents.

**How it showed.** An operator closed a file, rolled back, and deleted the bad version. The file was open in the next release.

**Cause.** The closing was read from the rejected version only when the next one was made.

**Fix.** The older version [is closed as soon as the rollback is seen](rules-for-modes-and-rollbacks.md), and hands that on.

**Limit.** A version that is deleted before the agent's next look leaves only the permissions of its top, as any deleted version does.
A name that only the deleted version had is forgotten too, as any file is that a release drops. Nothing on the disk then tells that `chmod` from none.

**Tests.** `TestAFileClosedBeforeARollbackStaysClosedThoughItsVersionIsDeleted` and `TestARollbackKeepsTheOperatorsClosingsAndNotTheSources`.
