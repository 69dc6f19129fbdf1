# A late peer waited for ever, one vote short

**Showed.** With 22 of 45 peers down, one that began under an old seed never finished.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** It would not read, though its own read was the missing vote.

**Fix.** After a stall it reads, if min(k-2f, ℓ+1) members have voted on pieces that it lacks. A fleet that is late as a whole still waits.

**Cost.** Such a peer reads for quorums of ℓ+1, so `mete plan` quotes a second ceiling for it. Where k-2f ≤ ℓ, liars alone can start those reads.

**Test.** `TestLatePeersFinishInAFleetThatBeganInTime`.
