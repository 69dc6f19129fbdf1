# Saved pieces survived one new job, but not a second

**Showed.** After a kill in the midst of a handover, or a sealed job that had no table yet, the next job read 300 of 300
saved chunks again.

**Found by.** An outside test of 0790001.

**Cause.** There was one place for an earlier job, and the half-filled second job cleared it. Pieces that a seal had made
provisional were not passed on.

**Fix.** Every earlier job stays a donor, so no handover has to finish. See [the handover](../handover.md).

**Cost.** One record for each change of job, read at each start, until one publishes.

**Test.** `TestSavedPiecesOutlastAJobThatHadNotSettledThem`. With only the newest job as a donor it holds 0 of 700 bytes.
