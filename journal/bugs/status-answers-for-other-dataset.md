# Another dataset answered for the one asked about

**Showed.** `--wait` and `sync` exited with 0 for a dataset that no host had.

**Found by.** A model tester, on the operator's tools.

**Cause.** A call that fitted no name went to any dataset.

**Fix.** Reports say how the call was routed. Status drops those of another dataset, and an agent refuses such an order.

**Cost.** An order is not passed between a named dataset and an unnamed one.

**Test.** `TestStatusAndSyncReachOnlyTheDatasetThatWasAskedFor`.

**Later.** The mend of named-dataset-ignores-its-table refused every agent that had a URL beside other datasets' tables. That would
have stopped such agents at an upgrade, and kept this case from being run. If the URL is a table's, the agent now takes that table
and names the rest in a warning. `TestNoTableIsPassedOverInSilence` covers it.
