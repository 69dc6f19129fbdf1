# Two peers each waited for pieces that the other kept private

**Found by** `TestAFlipThatReliedOnAHashIsKeptByNoPeerOnceThatIsGone`, which hung now and then on a busy machine.

**Cause.** Once a hash is withdrawn, a peer reads last the pieces that it had saved under that hash. If each peer has
saved some of its own share that the other lacks, both wait. That ended only after twice `--patience`, here two hours.

**Fix.** It also ends after a minute with no progress, once the peer has reached every member. That is as long as it
takes with the default patience.

**Test.** `TestAWholeFleetDoesNotSpendItsPatienceOnEachOthersPrivatePieces`.
