# An agent with thirty datasets of 12,000 files passed 256 MiB

**Showed.** It took 305 to 334 MiB. One dataset of the same 360,000 files took 243.

**Found by.** A model tester, at e4c7020e.

**Cause.** Package turns weighed a sync only by its bytes, so datasets of small files all ran at once. A profile showed two more causes: each finished job kept all its vault reads through the array of a queue, and all thirty built their twins together.

**Fix.** A turn costs memory too, the queue lets go, and two twins are built at a time. See [process-limits](../process-limits.md).

**Test.** `TestDatasetsOfManySmallFilesTakeTurns`, `TestNodesWithDifferentOrdersAllFinish`, `TestSyncsOnADiskThatHangsHoldUpNoOtherForEver`, `TestFewDatasetsDoChoresAtOnce` and `TestTheQueueKeepsNoReadThatHasLeftIt`.
