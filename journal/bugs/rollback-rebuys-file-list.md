# On a rollback every node buys the list of files again

**Showed.** With 30,000 files, each of three agents read 117 chunks to return to a release that it kept, and history.jsonl said 0.

**Found by.** A model tester, at e4c7020e.

**Cause.** An agent kept only the latest release's list, and a seal's history leads only forwards.

**Fix.** Each trailer and list is kept for as long as some version has that seal. The history counts what a return has really read.

**Test.** `TestAgentsBuyEachListOfFilesOnce` in internal/fleettest/nightly.
