# An altered job.json framed an honest member

**Showed.** `mete evidence check` proved a forgery by a member that had signed only true roots.

**Found by.** A model tester, on the core where peers may lie.

**Cause.** Markers renumber the pieces, and no signature covers them.

**Fix.** The check uses only the fields that the job's ID covers, and asks the vault whether an ETag is an mtime.

**Cost.** None.

**Test.** `TestAnAlteredJobFramesNobody` and `TestOnlyTheVaultSaysWhetherAnETagIsAnMtime`.
