# Kept versions mended nothing

**Showed.** An agent bought 200 damaged chunks that two kept versions had.

**Found by.** A model tester, on agents.

**Cause.** A repair asked only peers and the vault.

**Fix.** It first tries the other finished copies, once for each piece.

**Cost.** The time has not been measured.

**Test.** `TestScripts/agent`. The case that showed the bug now passes.

**It came back** when a mend under the crash rule began to need a digest, since a file that has been written to hands on none. The import now starts from a kept copy of the same version that is untouched.
The test is `TestAFileThatWasWrittenToIsTakenFromAKeptVersion`.
