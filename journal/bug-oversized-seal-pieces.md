# A seal whose pieces are larger than a share costs many shares (open)

**Showed.** 2,000 chunks, sealed in pieces of 1,600, for 20 peers. With no fault one of them reads 11 shares. The copy is right.

**Found by.** An outside test of 0790001, as part of [plan-guesses-seal-pieces](bug-plan-guesses-seal-pieces.md).

**Cause.** A piece is read whole, by one peer. It takes a large `--piece-size`, or a fleet far larger than the `--peers` that `mete seal` was given.

**Fix.** None, and none was tried. The seal has no hash for part of a piece, so where peers lie a bad piece would not show whose part was
false. To go on without the seal gives up its guarantee, for a quorum that costs as much. `mete plan` shows the price, and a new seal in
smaller pieces mends it.

**Test.** `TestASealOfOversizedPiecesCostsAFewShares` is expected to fail.
