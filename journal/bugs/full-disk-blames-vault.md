# With a seal, a full disk was retried for ever as the vault's fault

**Showed.** A new sealed release came to a full disk. `get` logged "the vault did not answer" without end. With no seal it removed a dead job's files, and finished.

**Found by.** A tester of operations.

**Cause.** A read of the seal is first counted on a tab, and the error of that write was taken for the read's.

**Fix.** With no `--max-reads` the read is made, and counted in memory until the job has a store. With one, the look ends with the disk's error.

**Cost.** Without a ceiling, a kill on a full disk may lose a trailer from the count. With one, the operator must free a block before mete can make room itself.

**Test.** `TestADiskThatTakesNoTabIsNotTakenForTheVault` fails without the fix.
