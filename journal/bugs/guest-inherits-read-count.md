# Under new seeds the count of reads added up from one finished job to the next

**Showed.** Batch jobs had a seed each, and a scratch cleaner removed the big file between them. `done` said 100 reads, then 200, and in the third
job the fleet waited at `--max-reads 250`.

**Found by.** A tester of the handover. 0790001 did not have it.

**Cause.** A new job that keeps a finished copy in place is a guest in that copy's store, and took the store's count with it.

**Fix.** A note says whose the count is, and whether that job is done (`node/night.go`). A guest begins at nought if it is, and otherwise goes on
with it. So does a late seal after a guest.

**Cost.** Two small writes for each guest.

**Test.** `TestAGuestHasItsOwnCountUntilItIsDone`, which counted 801 reads before the fix. `TestTheJobOfALateSealGoesOnWithTheCount` has the late seal.
