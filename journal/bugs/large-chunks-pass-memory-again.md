# Chunks of 5 MB that were read twice took a peer past 256 MiB

**Showed.** The worst of five peers took 286 to 310 MiB for one file of 480 MB.

**Found by.** A model tester, on load and size.

**Cause.** The bound on the memory for reads counted neither second reads nor spot checks, and all spot checks were made at once.

**Fix.** All three share that bound, and only 4 MiB of spot checks, or one, are under way at a time. The worst peer then took 232 MiB in three runs. The other pools still have budgets of their own.

**Cost.** Where reads are made twice, half as many large pieces are asked for at once.

**Test.** `TestSecondReadsAndSpotChecksShareTheMemoryForReads`.

**It came back, now and then.** With chunks of 5 MB, six runs peaked at 234 to 266 MiB. The runtime's limit is soft, and the buffers that were made during one collection passed it.
Where pieces are over 1 MiB, the limit is now lower by five of them, up to 24 MiB. Four runs then peaked at 220 to 228 MiB.
