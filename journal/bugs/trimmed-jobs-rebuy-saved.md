# Saved chunks were deleted on a disk with room to spare

**Found by** a model tester.

**How it showed.** After five unfinished versions, a return to the first bought up to 1,000 chunks where it lacked 504.

**Cause.** `trim` removed the files of unfinished jobs beyond two copies, each counted at its full size.

**Fix.** `trim` is gone. Unfinished jobs give back the blocks that they had only reserved, and lose saved bytes only when a write lacks room. See [room.md](../room.md).

**Test.** `TestDeadJobsKeepAllThatTheySavedWhileThereIsRoom` and `TestUnreserveFreesOnlyWhatWasNeverWritten`.
