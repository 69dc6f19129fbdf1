# Hidden files could be of a later version than the listed ones

**Showed.** The publisher switched releases just after a peer had listed the tree. It took the next release's seal and hidden
files, found the seal unfit, and said done with a tree that never was.

**Found by.** A tester of the vault's clients.

**Cause.** Hidden files are named and asked for after both walks of the listing. Only a seal that fits held the two together.

**Fix.** If there are hidden files or a seal, and no seal fits, the tree is listed once more, and the look begins again if it
differs.

**Cost.** One more listing for each look under a stale seal, or with hidden files in `--checksums` and no seal.

**Test.** `TestHiddenFilesAreOfTheVersionThatWasListed`. 0790001 says done with the mix.
