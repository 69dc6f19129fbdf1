# A rollback and a return deleted the only copy of a local file

**Showed.** A file that had been cleared from r1 while r2 was in use was deleted from r2 at the second switch. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** The mend of [second-rollout-loses-local-files](second-rollout-loses-local-files.md) carried deletions into a version that had been in use.

**Fix.** No deletion is carried into such a version, since its copies may be the last.

**Test.** `TestAVersionThatReturnsToUseLosesNoFile`.
