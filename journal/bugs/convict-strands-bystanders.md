# With all the declared liars at work, one flipped bit stranded the peers that had read nothing wrong

**Showed.** Fleets of 2ℓ+1 had a SHA-256, ℓ forgers, and a flipped bit at one more peer. In 4 of 900 simulated nights that peer finished, and every other honest one waited for ever with one forged piece.

**Found by.** The simulator, after [the reader's own hang](flip-among-liars-strands-reader.md) was mended.

**Cause.** The reader was convicted, so its root replaced no other bytes. It stayed a debtor beside the f liars, and the level never reached a peer that was free to read.

**Fix.** A peer at a standstill that has exposed more than ℓ members allows the level one more debtor in each period, up to that surplus. Within the declaration no peer with true reads exposes so many.
None of 1,800 such nights now waits. It was not run on real peers.

**Cost.** Such a night has one fault more than was declared, and the ceiling is not worked out for it. No simulated one passed it.

**Left.** If all ℓ liars echo the flipped root, it has a quorum, and its reader fails and blames the checksum. That was 1 night of the 1,800.
If some of the faulty peers are only down, too few are exposed, and the case is [flip-strands-hashless-fleet](flip-strands-hashless-fleet.md).

**Test.** `TestAnHonestConvictAmongAllTheLiarsStrandsNoBystander` replays the four nights.
