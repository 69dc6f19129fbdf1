# After a rollback by two releases, a return brought no local file along

**Showed.** A local file was changed and another made while the fleet was back on r1. On the return to r3, `current` had r3's own files and not those. Nothing was deleted. e4c7020e does the same.

**Found by.** A model tester, who read the mends of [local files](../local-files-on-record.md).

**Cause.** A version that has been in use catches up only with the version that its files came from. An unreleased sentence of the manual promised more.

**Fix.** Only that sentence changed. To catch up across a version could replace the last copy of an edit that was made in the version between.
The files that are not carried are set aside with their version. The tester's check asks for the wider promise, and so still shows.

**Test.** `TestACanaryThatHasGoneBackCarriesItsLocalFilesAgain` holds what the manual now says.
