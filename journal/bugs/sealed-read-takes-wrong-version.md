# A read under a seal was later taken for the seal's version

**Showed.** A run under `--seal` read a newer file than the seal named, and stopped before the table came. The vault went back, and a run with no seal exited with 0 on a blend.

**Found by** a model tester.

**Cause.** A read under a seal is neither pinned to a version nor confirmed against one. Yet a whole piece was recorded as a read of the version that the seal names.

**Fix.** Every read under a seal is `Unpinned`, so it counts only beside the word of a seal or a hash. No piece is called saved before its page of the table is.
A run that is stopped before then keeps its reads for the same seal. Such reads that an earlier release has called saved still count, as that release promised.

**Test.** `TestAReadThatNoTableHasJudgedIsNotTakenForTheSealsVersion`.
