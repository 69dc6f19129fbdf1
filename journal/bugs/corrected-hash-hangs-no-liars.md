# Under `--liars 0`, a corrected hash left the fleet waiting with all bytes held

**Showed.** Four honest peers with `--faults byzantine --liars 0` were stopped half-way under a mistyped `--sha256`, and given the right one. Two to four stayed at 100% for good.

**Found by.** A tester of the handover. It came with the mend of [renewed-hash-convicts-fleet](renewed-hash-convicts-fleet.md).

**Cause.** The old pieces were handed over as provisional. But a job with no liars runs as the crash rule, which settles no such piece, and takes no other copy of it.

**Fix.** Such a job signs nothing, so it takes them as settled, and its hash will tell. They do not go on its record as firsthand, or a later job with liars would sign them.

**Cost.** None.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged` fails without the first part, and `TestAJobInBetweenDoesNotLetPiecesFromBeforeANewHashBeSigned` without the second.
