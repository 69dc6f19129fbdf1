# After a rollback to an open version, the next release was open too

**Found by** a model tester, on agents. It showed again on the real program.

**How it showed.** An operator closed the version in use with `chmod 700`, and later turned `current` to an older one.
Every later release had mode 755.

**Cause.** A new version took its access only from the one in use.

**Fix.** It is also closed wherever the operator had closed the rejected version. What only that release's source had
closed opens as usual, since a wrong mode may be the reason for the rollback. If the rejected version is deleted, the
note of its top folder stands in. If the vault goes back too, the folder in use is closed.

**Cost.** The release after a rollback looks up each name once more. A `chmod` that opens the older version during a
rollback must be repeated on the next.

[One rule](../rules-for-modes-and-rollbacks.md) has since replaced this fix.

**Tests.** `TestWhatWasClosedBeforeARollbackStaysClosedInTheNextRelease` and `TestWhatOnlyTheBadReleaseClosedOpensAfterARollback`.
