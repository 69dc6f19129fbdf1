# Under the crash rule, larger pieces made a peer forget its own reads

**Showed.** A stricter declaration then bought 50 of 50 own chunks again.

**Found by.** A model tester, on the check of the promises.

**Cause.** An own read was kept only if it covered a whole new piece. The [bits of the other rules](packed-file-forgets-own-read.md) are of no use here, as this rule's roots can be forged.

**Fix.** Each run of own chunks in such a piece is recorded with its SHA-256, and later jobs with the same cut copy that record.

**Cost.** About 55 bytes of journal for each run.

**Test.** `TestOwnReadsAreKnownInPiecesThatAreCutAnew`.
