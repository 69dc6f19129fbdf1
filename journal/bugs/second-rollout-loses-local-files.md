# A canary that had gone back carried no local file when it switched again

**Showed.** A file that was made after the node went back was missing from `current` after the second switch, and was then deleted.

**Found by.** A model tester, on the operator's tools, at e4c7020e.

**Cause.** The note of the carrying was removed at a version's first switch.

**Fix.** [The record](../local-files-on-record.md) stays, and names the version that the files came from. Every switch from that version catches up.
A switch from any other does not, since it could replace the last copy of a file with an older one.

**Test.** `TestACanaryThatHasGoneBackCarriesItsLocalFilesAgain`.
