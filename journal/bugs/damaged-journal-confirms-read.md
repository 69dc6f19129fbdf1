# A damaged journal made an unconfirmed read pass for confirmed

**Showed.** With no hash, a peer read a flipped bit, and was restarted with its journal cut short. It said done with that piece. In another night such a peer blamed its fleet instead.

**Found by.** The simulator, in a sweep of nights with misled peers.

**Cause.** The store [restores the pieces that a journal has lost](bad-journal-block-rebuys-pieces.md), but not the records that came with them. A settled piece with no record of a read counts as confirmed.
A gap in the journal could do the same, if it took the records and spared the piece.

**Fix.** The store marks each restored piece as bare, and every settled piece of an unfinished job whose journal has a gap. If no hash will judge such a piece, it waits for a quorum again. That costs votes, and no read.

**Test.** `TestDrawnNightsWithMisledPeers` replays both nights.
