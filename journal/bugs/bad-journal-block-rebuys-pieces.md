# One bad block of an unfinished journal cost a hundred saved pieces

**Showed.** In a test of the store, a bad block lost about 100 pieces of 400. A lone peer was spared, as the unsynced log has the roots of its own reads.

**Found by.** A model, in a review of what [an earlier fix](lost-receipt-rebuys-copy.md) had left.

**Cause.** Roots were repeated only when a copy was published.

**Fix.** Each durable entry for a piece is echoed in the unsynced log, which is read for them only if the journal is damaged. To repeat them in the journal would have taken a block of padding for each sync.

**Cost.** About 50 bytes for each piece until the copy is published, and no sync. A power cut together with a bad block can still lose the newest entries.

**Test.** `TestABadBlockInAnUnfinishedJournalCostsNoPiece`.
