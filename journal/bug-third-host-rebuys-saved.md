# A third host cost the first two all that they had saved

**Showed.** They bought 288 to 626 saved chunks again.

**Found by.** A model tester, on `mete stage`.

**Cause.** The first liar made the old job untrusted, and the pieces changed their size.

**Fix.** Other peers' chunks of a hashed file are kept as unproved. A piece that they complete is provisional, and is not signed. That left 10 to 12 chunks, which were the new job's
secret spot checks. Those only hasten a liar's exposure, so none is now made in such a piece.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent` and `TestAFirstLiarCostsNoSpotCheckOfWhatWasSaved`.
