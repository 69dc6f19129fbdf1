# Where the dataset was one file, the hook's indexes were never pruned

**Showed.** An agent with `--keep 1 --delete-foreign`, whose hook wrote `$1.fai`, had four indexes after four nights, and said nothing.

**Found by.** A tester of the vault's clients.

**Cause.** Pruning looked only at the version's own path, and such files lie beside it.

**Fix.** They are deleted with their version under `--delete-foreign`, and otherwise named in a warning.

**Cost.** None. Those of versions that were pruned before this stay.

**Test.** `TestWhatLiesBesideAPrunedFileIsDeletedOrNamed` fails without the fix.
