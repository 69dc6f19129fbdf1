# After a late seal, a paused holder was left as soon as it woke

**Found by** a model tester, on the fixes in [beyond-one-job.md](../beyond-one-job.md).

**How it showed.** The others moved to the sealed job, and stayed for the holder. When it woke they all exited, and it never finished.

**Cause.** It had no seat in the new job, so it passed for a node that had held one for a moment. Its first hang-up then ended the wait.

**Fix.** A partner from the last job always gets the whole 30 s.

**Test.** `TestAHolderOfTheLastJobIsGivenTimeToFollow`.
