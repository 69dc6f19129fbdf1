# Reads that await their confirmation are bought again after a kill

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** Under `--trust-mtime`, a killed peer pays again for the chunks that no `HEAD` had confirmed yet. That
is about a second of reading, and none of it had been called saved.

**Cause.** `source.intake` holds such chunks in memory, since they may be a blend of two versions.

**Tried.** To keep each chunk as it arrives, and let the next run's listing confirm it. The test below then passed. But it made a wrong copy.
The file was overwritten in mid-read, the peer stopped before it could ask, and the publisher went back to the old file with its old mtime. The rerun saw the old ETag, and said done with a blend.
`TestAReadThatWasNeverConfirmedReachesNoCopyAfterARollback` shows that with the attempt, which was taken out.

**A limit.** That rerun gets the same answers as one whose file was never touched, so a record of its own would not help. Only a second read tells the two apart.
A running peer takes the same risk until its `HEAD` is answered, but that is a second, and a stop has no bound. A hash or a seal spares both the wait and the reads.

**Test.** `TestChunksThatAwaitTheirConfirmationOutlastAStop` in internal/source/web, which is expected to fail.
