# One bad block in the receipt had a whole sound copy bought again

**Showed.** The first block of `published` was zeroed. The same `get` again read all 310 chunks, and set the sound copy aside. So did the next version's, for files that had not changed.

**Found by.** A lead from a tester, and then on real processes.

**Cause.** A receipt is written twice, but a small one has both copies in one block. Only the receipt said that the job's files were at the output.

**Fix.** A job that has every piece on record, no stage and no job before it, has been published. It gets a new receipt, which vouches for a file only once its bytes have been found to match.

**Cost.** One more read of the copy from the disk. `mete verify` refuses the copy until that run.

**Left.** A receipt that is lost in the midst of a repair or a switch is not written again. A bad block in the journal still costs what that recorded. So does one in the job's own record, if another job comes next: nothing else says which version the files are.
To write that record's second copy in another block would mostly prevent this, and was not built. `TestTheNextJobReusesACopyWhoseJobRecordIsLost` was expected to fail.

**Test.** `TestACopyWhoseReceiptIsLostIsKnownByItsBytes` and `TestABadBlockInAVersionsReceiptCostsNoReads` fail without the fix.

**Mended** for any one block of any state file of a finished copy. `TestNoBadBlockInAFinishedCopysStateCostsAVaultRead` zeroes each in turn, for `get` and `agent`, three rules, and the same or the next release. On a tree of 410 chunks:

| Block of | Extra chunks before | Fix |
|---|---|---|
| `job` | 409 | A memo's second copy begins in a new block. An older `job` is written again when it is opened |
| `journal` | 344 to 410 | Publishing repeats each root that has one entry, in a later block. That is about 43 bytes a piece, and also follows a repair or the rerun of an older copy |
| `trailer` | 1 | The kept parts of a seal are memos too |
| `seal` | not measured | The table is rebuilt from the roots, and each page is held to the seal's hash |

All are 0 now. A full disk goes without the second block. An unfinished journal stays single, and so do the journal's other records, such as which pieces were this peer's own reads.
