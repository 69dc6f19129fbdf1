# One bad block in the receipt had a whole sound copy bought again (open in part)

**Showed.** The first block of `published` was zeroed. The same `get` again read all 310 chunks, and set the sound copy aside. So did the next version's, for files that had not changed.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** A receipt is written twice, but a small one has both copies in one block. Only the receipt said that the job's files were at the output.

**Fix.** A job that has every piece on record, no stage and no job before it, has been published. It gets a new receipt, which vouches for a file only once its bytes have been found to match.

**Cost.** One more read of the copy from the disk. `mete verify` refuses the copy until that run.

**Left.** A receipt that is lost in the midst of a repair or a switch is not written again. A bad block in the journal still costs what that recorded. So does one in the job's own record, if another job comes next: nothing else says which version the files are.
To write that record's second copy in another block would mostly prevent this, and was not built. `TestTheNextJobReusesACopyWhoseJobRecordIsLost` is expected to fail.

**Test.** `TestACopyWhoseReceiptIsLostIsKnownByItsBytes` and `TestABadBlockInAVersionsReceiptCostsNoReads` fail without the fix.
