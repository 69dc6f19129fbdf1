# A file that a staged command had written blocked the same version

**Showed.** A job of another size failed with "another job's command is at work on it".

**Found by.** A model tester, on `mete stage`.

**Cause.** The takeover of a copy in use wanted it to have no name beyond the stage's.

**Fix.** It now compares only the names on the receipt and in the job. Others stay, and stay off the receipt.

**Cost.** None.

**Test.** `TestAFileThatACommandHasAddedDoesNotBlockATakeover`.
