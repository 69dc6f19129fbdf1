# Bytes that had failed a hash were called done once that was gone

**Showed.** A cache damaged one byte of every read, and `get` failed by the file's SHA-256. The next run had no hash, as `Repr-Digest` was hidden or `--sha256` was left out.
It said done with that byte. So it did after a weak sum, if a wrong command came in between.

**Found by.** A tester of the store.

**Cause.** Only a note of weak sums knew of a failure, and the next command wrote that note anew. This was the fourth bug of its kind, each mended for its own case.

**Fix.** One rule now covers them all: [the rule for pieces in doubt](../facts.md#pieces-in-doubt), in `replica/unchecked.go`. A job's own journal says which files have failed. A job with no sum takes such a file
only if it is whole and matches the donor's sum. Any whole file is tried so, as earlier releases kept no such record.

**Cost.** To take away a wrong hash, where it could be corrected, costs its file again. The journal has a new kind of record, which earlier releases pass over.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged`, `TestAJobInBetweenDoesNotClearAFileThatHasFailed` and `TestAFileThatFailsItsHashIsOnRecordForLaterJobs` fail without the fix.
