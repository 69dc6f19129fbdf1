# A burst of releases took agents past 256 MiB

**Showed.** After five moves of the pointer 4 s apart, 15 of 800 agents had peaked above 256 MiB, at up to 289, with only 10,000 files.

**Found by.** A model tester, at e4c7020e.

**Cause.** No job is leaked. But the versions that a burst leaves behind cost the next job memory in two ways. An import kept 8 MiB of every version in which it looked for a piece, in each of four workers.
And pruning read the whole of each version that had been overtaken just before its switch, with 55 MiB of buffers. One machine showed both, but did not reach 256 MiB.

**Fix.** An import keeps one version's bytes at a time, and pruning reads no version that was never in use. See [process-limits](../process-limits.md).

**Test.** `TestASpanHoldsOneVersionHoweverManyItSearches` and `TestPruningReadsNoVersionThatWasNeverInUse`.
