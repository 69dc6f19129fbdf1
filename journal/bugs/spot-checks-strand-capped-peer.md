# Spot checks were charged twice, so a peer could not finish within the plan's ceiling

**Showed.** Two peers of three, with liars declared and no hash, must each read all 400 chunks. Under `--max-reads 400`, which is their ceiling, one waited for ever after 393.

**Found by.** A model tester, as a lead from reading the code. It was then shown in a fleet test, and not on real processes.

**Cause.** The budget charged a whole piece, though the vault is not asked again for a chunk that a spot check has read.

**Fix.** A piece costs what this run's spot checks have left of it. Credit is spent as before.

**Limit.** The budget does not know which chunks earlier runs have paid for, so after a restart `--max-reads` needs a little room, as it does for the reads that a stop cuts off.

**Test.** `TestSpotChecksLeaveRoomForTheLastPieceUnderThePlansCeiling`, whose case failed before the fix.
