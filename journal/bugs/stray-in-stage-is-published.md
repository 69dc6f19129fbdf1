# A stray file in the unfinished copy was published

**Showed.** An indexer's files appeared in the new copy, with `done` and no warning.

**Found by.** A model tester, on the disk.

**Cause.** Only a restart or a repair took unknown names off the stage, and a repair deleted them.

**Fix.** Every publish sets them aside first. `TestARestoredStageOfAnOlderSyncIsNotPublished` demanded the deletion, and now demands that just that file is set aside.

**Cost.** A second survey, if there are strays.

**Test.** `TestDoneIsSaidOnlyOfTheDataset`.
