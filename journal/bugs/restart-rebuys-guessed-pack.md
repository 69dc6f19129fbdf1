# A restart just after an import bought unchanged files again

**Showed.** A release with 40 kB of new data cost 331 kB, if the agent restarted before it had the seal's table.

**Found by.** A model tester.

**Cause.** A resumed import counted a provisional piece as held, so it kept no lead to the files of a pack that the seal then refuted.

**Fix.** A resumed import looks for the bytes of every provisional piece, as the first one did. It also takes fewer guesses; see [renumbered-shards-are-rebought](renumbered-shards-are-rebought.md).

**Test.** `TestARestartedImportStillLeadsToTheBytesOfAProvisionalPiece`, and the early restarts in `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve`.
