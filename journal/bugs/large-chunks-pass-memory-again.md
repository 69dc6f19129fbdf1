# Chunks of 5 MB that were read twice took a peer past 256 MiB

**Showed.** The worst of five peers took 286 to 310 MiB for one file of 480 MB.

**Found by.** A model tester, on load and size.

**Cause.** The bound on the memory for reads counted neither second reads nor spot checks, and all spot checks were made at once.

**Fix.** All three share that bound, and only 4 MiB of spot checks, or one, are under way at a time. The worst peer then took 232 MiB in three runs. The other pools still have budgets of their own.

**Cost.** Where reads are made twice, half as many large pieces are asked for at once.

**Test.** `TestSecondReadsAndSpotChecksShareTheMemoryForReads`.
