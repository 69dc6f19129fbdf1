# `mete seal --reuse --ignore-etags --trust-mtime` kept the hashes of changed files

**Showed.** A file changed and kept its size. The next seal had its old hashes, and nodes said done with the old bytes.

**Found by.** A model tester.

**Cause.** `--ignore-etags` gives every file one version, and the sealer took that constant for an mtime.

**Fix.** A file with that version keeps its hashes only if its recorded mtime is known and equal.

**Test.** `TestASealKeepsAHashOnlyIfSomethingThatFollowsTheBytesIsEqual`.
