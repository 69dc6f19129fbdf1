# A new pointer lost the group that the operator had given

**Found by** a model tester.

**How it showed.** After a rollback the web server could read no release.

**Cause.** New files took only the pointer's mode.

**Fix.** They take its group, access list and owner too. A command fails at its first write if the readers would differ. See [the design](../access-as-a-side-effect.md).

**Test.** `TestNoCommandChangesWhoCanRead` and `TestAUserOutsideThePointersGroupShutsNoReaderOut`.
