# A third host cost the first two all that they had saved

**Showed.** They bought 288 to 626 saved chunks again.

**Found by.** A model tester, on `mete stage`.

**Cause.** The first liar made the old job untrusted, and the pieces changed their size.

**Fix.** Other peers' chunks of a hashed file are kept as unproved. A piece that they complete is provisional, and is not signed. That left 10 to 12 chunks, which were the new job's
secret spot checks. Those only hasten a liar's exposure, so none is now made in such a piece.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent` and `TestAFirstLiarCostsNoSpotCheckOfWhatWasSaved`.

**Later.** Once a job with no liars [recorded its own reads](no-liar-job-rebuys-own-reads.md), 25 to 72 of those were bought again. The importer left own reads in a partial piece to the base's sure offer, which may not have had them. It now keeps as unproved whatever that offer has not kept. The offer lacks them where reads are made twice, since one that was made once is in doubt. `TestAFirstLiarKeepsOwnReadsThatWereMadeOnceInAPartialPiece` fails without this step.

The outside check showed once more, on a busy machine, with 49 chunks. That was not traced. It held in 12 further runs, three at once on three cores, as did 30 fleets in one process with drawn stops and late starts.
