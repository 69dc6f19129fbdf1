# A peer forgot its own reads once files were packed or cut anew

**Showed.** Under a higher `--beta`, five peers bought up to 190 of their 690 own saved files again.

**Found by.** A model tester, on the core.

**Cause.** An own read was recorded only for a whole piece.

**Fix.** A piece that mixes own reads with other peers' chunks has a bit for each chunk on record, by its root.

**Cost.** About 50 bytes of journal for each such piece. A stricter job with no hash still reads again the chunks of a read that was called off, and those that a seal found in another version of their file.

**Test.** `TestOwnReadsAreKnownInPiecesThatAreCutAnew`.
