# A seal whose pieces are larger than a share cost many shares

**Showed.** 2,000 chunks, sealed in pieces of 1,600, for 20 peers. With no fault one of them reads 11 shares. The copy is right.

**Found by.** An outside test of 0790001, as part of [plan-guesses-seal-pieces](plan-guesses-seal-pieces.md).

**Cause.** A piece is read whole, by one peer. It takes a large `--piece-size`, or a fleet far larger than the `--peers` that `mete seal` was given.

**Fix.** A seal whose largest piece is over two shares plus 4 log₂ n chunks is refused, once its trailer is read and before any data is. The error says how to seal
again, and `mete plan` foresees it. The logarithm spares small datasets. No seal that `mete seal` makes by default is refused by up to 10,000 peers.

**Cost.** A fleet that lived with such a seal stops until it has another, and an agent keeps its current version meanwhile. `--accept-coarse-seal` goes on as before, at the old price.

**Tried.** At first `--rule seal` was the way on. A reviewer saw that fleets pin that rule to wait for each seal, and so paid unwarned.
On paper, splitting the piece. The seal has no hash for a part, so where peers lie a bad piece would not show whose part was false.
Where none does, `--rule crash` splits it already, but gives up the seal's check, which is for the operator to choose.

**Test.** `TestASealOfOversizedPiecesIsRefusedBeforeAnyDataIsRead` fails without the fix. `TestNoDefaultSealIsRefused` has the default.
