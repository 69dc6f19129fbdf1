# An orderly restart of MinIO ended `get`

**Showed.** MinIO answered the reads that were under way with 499, and those peers exited with "mete cannot use this source", in 3 restarts of 27.

**Found by.** A tester of the vault's clients.

**Cause.** Any 4xx that is not known is fatal. For the seal's `HEAD` it meant that there is none.

**Fix.** 499 is a refusal that may pass.

**Cost.** None.

**Test.** `TestAStoreThatIsShuttingDownIsAskedAgain`, which fails without the fix.
