# A read that went round borrowed chunks passed for one that the seal had confirmed

**Showed.** A peer was stopped in an unsealed job. Under a new seal it read the rest of a piece that it had chunks of, one bit flipped, and it was stopped before the table came. After another job of that seal
it blamed the seal with no second read. If the seal went, all four peers said done with that bit, despite `--read-twice always`.

**Found by.** A tester of the handover. It came with the mend of [remnant-passes-for-own-read](remnant-passes-for-own-read.md).

**Cause.** The heir did not record such a piece as a read. But a settled piece that is no read is taken to have been confirmed.

**Fix.** The heir records both things, as its donor had: that the piece was read, and that some of it was borrowed.

**Cost.** None.

**Test.** `TestAReadRoundBorrowedChunksStaysAReadInTheNextJob` fails without the fix.
