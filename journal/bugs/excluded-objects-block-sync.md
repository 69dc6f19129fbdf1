# Objects that were not selected kept a sync from starting

**Found by** a model tester, on the cloud connectors.

**How it showed.** While an excluded folder was being written, `get` listed without end on all four stores. On S3, an
excluded object that could not be read ended it.

**Cause.** The selection was applied only after two listings had agreed in every key, and every large object had been
asked about.

**Fix.** What is not selected is never compared, awaited or asked about ([rule 3](../whole-releases.md)).

**Test.** The case "selections" of `sourcetest.Suite`, which every backend runs, and "an excluded file keeps changing"
of `TestTheCopyIsAWholeRelease` in internal/fleettest.
