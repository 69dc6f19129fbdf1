# An idle agent pays a chunk for each check of an unchanged pointer

**Showed.** Four idle agents under `--release current` were billed 44,000 chunks a day. Among 800 agents, one move cost each 2.5 to 4 reads, and 12 while others were frozen.

**Found by.** A model tester, at e4c7020e.

**Cause.** Each check, look and notification read the whole pointer, and did not ask whether it had changed.

**Fix.** The pointer is a `source.Document`, which keeps its last download with the version from the same answer, and asks only for another. A version that is only a time and a size is believed within limits; see [how a night begins](../night-begins.md).

**Test.** `TestEachMoveOfThePointerCostsEachNodeOneRead` and `TestAWaitFindsAMoveThatKeepsThePointersETag` in internal/fleettest/nightly, `TestAPolledDocumentCostsLittleAndMissesNoChange` in internal/source, and the case "unchanged documents" of every backend's suite.
