# After a change of piece size, `reused_bytes` left out files that were reused

**Showed.** 6,680,000 bytes were in unchanged files, and every node reported 4,880,000. Only the report was wrong.

**Found by.** A model tester.

**Cause.** A file that now lay in a pack was found only later, by its root. If the pack had a new file too, all of it counted as fetched.

**Fix.** A pack's files that the import has hashed on this disk count as reused. A file to which only a fact leads still does not, as its bytes may be gone.

**Test.** `TestFilesThatANewPieceSizePutsInPacksCountAsReused`.
