# Running out of descriptors made a peer forget saved pieces

**Showed.** After one run under `ulimit -n 64`, the next read about 200 saved chunks again.

**Found by.** An outside test of 0790001.

**Cause.** `Depot.Load` reported every error as a piece that is gone, and the core dropped it for good. The same error hid
remnants from a read.

**Fix.** Only `store.ErrLost` drops a piece. Any other error ends a run that has work to do, and one that is done tries
again. Remnants are read before the vault is asked, and an error there ends the run too.

**Cost.** None.

**Test.** `TestAFileThatCannotBeOpenedHasNotLostItsPieces`, which fails with the distinction taken out, and
`TestAFileThatCannotBeOpenedHasNotLostItsRemnants`. The second also showed that remnants in a file shorter than its one piece
were passed over, which is mended.
