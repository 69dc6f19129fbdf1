# On a rollback every node buys the list of files again

**Showed.** With 30,000 files, each of three agents read 117 chunks to return to a release that it kept, and history.jsonl said 0.

**Found by.** A model tester, at e4c7020e.

**Cause.** An agent keeps only the latest release's list, and a seal's history leads only forwards.

**Open.** The list should be kept with each version.

**Test.** The case `rollback-rebuys-file-list` of `TestNothingIsBoughtThatTheFleetHas` in internal/fleettest/nightly is expected to fail.
