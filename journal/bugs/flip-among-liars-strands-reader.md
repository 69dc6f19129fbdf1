# With all the declared liars at work, one flipped bit stranded its reader

**Showed.** Fleets of 2ℓ+1 had a SHA-256, ℓ forgers, and one flipped bit at another peer. In 27 of 300 simulated nights that peer never finished.

**Found by.** A model tester of the core, as a lead from the simulator.

**Cause.** The peer exposed the honest members too, so it had more than f debtors, and its gate stayed shut. The ℓ honest votes against its read were one short of a quorum, so it never repeated the read.

**Fix.** A stalled peer that has exposed more than ℓ members repeats one read for each opposer. Within the declaration no peer with true reads exposes so many, so liars cannot provoke this.

**Cost.** Such a peer cannot tell which opposed read is wrong, so it may buy a sound piece again, once for each opposer. The simulator's checker excuses only those reads.

**Left.** If all ℓ liars echo the flipped root, it has a quorum, and peers fail with a true report that too many lie. That was 1 night of the 300.
It needs one fault more than was declared. In 2 of 40 further nights [a bystander waited](convict-strands-bystanders.md), which has since been mended.

**Test.** `TestAPeerThatExposesTooManyRepeatsItsOpposedReads`.
