# `--reuse` took nothing of five or more moved files of one size

**Showed.** All of eight shards were read from the vault, though the folder had them under another path.

**Found by.** A model tester.

**Cause.** The search gave up when more than four files shared a size, to avoid hashing each old file for each new one.

**Fix.** Each old file of a wanted size is hashed once, and the result is looked up. A file of the right size under its own name no longer ends the search.

**Test.** `TestReuseFindsAnyNumberOfMovedFilesOfOneSize`.
