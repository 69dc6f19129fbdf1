# A sealed job's single read was inherited by the checksum rule, and signed

**Showed.** Under `--read-twice always` a bit flipped in a read, and the peer was stopped before its seal's table came. The seal went stale. Under the checksum rule the peer signed that piece, and was convicted.

**Found by.** A tester of the core.

**Cause.** Any sum of the new job's was thought to guard the piece, but where peers may lie it comes after the signature.

**Fix.** By [the rule for pieces in doubt](../facts.md#pieces-in-doubt) such a piece is provisional, or is not taken if the file has no trusted hash.

**Cost.** A second reader may read it too.

**Test.** `TestWhatAJobTakesOfPiecesThatNothingHasJudged` fails without the fix.
