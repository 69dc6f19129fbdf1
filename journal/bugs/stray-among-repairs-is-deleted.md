# A stray file among the files under repair was deleted with its job

**Found by** a model tester, on the output, from reading the code.

**How it showed.** A repair was stopped, and another program wrote a file into its hidden stage. A new release, or an
agent's pruning, then deleted that file.

**Cause.** Only the stage of a job that had never been published was searched for strays.

**Fix.** The store sets them aside before it archives or discards a published job.

**Test.** `TestNoStepDestroysWhatAUserHasMade` had skipped these cases, and no longer does. One row of
`TestARestoredStageOfAnOlderSyncIsNotPublished` expected the deletion, and now expects that file alone to be set aside.
