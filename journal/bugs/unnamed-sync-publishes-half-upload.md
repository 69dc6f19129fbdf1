# An order to sync vouched for half of an upload

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** An order tells an agent that the upload is over, so that it skips `--settle`. It could reach an
upload that the operator did not mean in two ways. `mete sync` with no dataset's name ordered whichever dataset had
started first. And an order that came during an outage of the vault held until the vault answered, by when another
upload could have begun.

**Cause.** An order named neither its dataset nor its moment.

**Fix.** `mete sync` fails unless it reaches exactly the dataset that was asked for. An order stops vouching once its
look has had to repeat requests for longer than `--settle`, and at least five seconds. The agent then lets the change
settle as usual.

**Test.** `TestStatusAndSyncReachOnlyTheDatasetThatWasAskedFor` and `TestAnOrderDoesNotVouchForWhatComesAfterAnOutage`,
in internal/fleettest.
