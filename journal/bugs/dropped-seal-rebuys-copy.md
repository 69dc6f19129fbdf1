# A hash in place of a seal bought the copy again

**Showed.** 400 of 400 chunks were bought again when `--checksums` took the place of a `--seal` that was made without the vault.

**Found by.** A model tester, on the check of the promises.

**Cause.** Files were paired by version, or by a hash that both jobs had. Such a seal has neither.

**Fix.** A file of the same name and size is tried against the new hash.

**Cost.** With no hash either, the file is still read again: nothing then ties its bytes to the vault's version.

**Test.** `TestFilesAreFoundByTheirContent`.
