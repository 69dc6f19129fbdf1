# Each change of the selection gave an unfinished sync a fresh `--max-reads`

**Showed.** A `get` that waited at its ceiling was run again with other values of `--exclude`. It read 586 chunks under `--max-reads 200`.

**Found by.** A model tester, on the bill.

**Cause.** A file that only one of two jobs had was taken for a new release.

**Fix.** The job's record names its selection. If that differs, only the files that both jobs have are compared.

**Cost.** A release that only adds or removes files gets no fresh count, if it comes in mid-sync together with a new selection.

**Test.** `TestANewSelectionKeepsTheCountOfReadsAndANewReleaseDoesNot` fails without the fix.
