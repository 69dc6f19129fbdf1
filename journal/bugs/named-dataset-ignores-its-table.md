# With a URL, `--dataset NAME` ignored that dataset's table

**Showed.** `get` and `agent` said done with a file that failed the table's `checksums`. `plan` priced a table's URL under the general flags.

**Found by.** A model tester, on the operator's tools.

**Cause.** Only an agent with no URL read the tables.

**Fix.** `settings.tableFor` picks the table for every command that takes a URL: by `--dataset`, or else by the URL. A name with no table is refused, and so is an agent that would leave tables unsynced. See [one path for settings](../one-path-for-settings.md).

**Cost.** Those two uses now exit with 2. The upgrade page gives the way on.

**Test.** `TestATableHoldsForEveryCommandThatTakesItsDataset` and `TestNoTableIsPassedOverInSilence`, which fail without the fix.
