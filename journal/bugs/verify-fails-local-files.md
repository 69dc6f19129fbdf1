# `mete verify` failed every version that had local files

**Showed.** It exited with 1, called the index "not part of the dataset", and printed no digest.

**Found by.** A model tester, at e4c7020e.

**Cause.** Nothing told `verify` which files are local.

**Fix.** The globs are noted with each version, and `verify` passes over the files that they match. Other strays are still listed.

**Test.** `TestALocalFileOutlivesItsVersion`.
