# One rotten piece cost a whole file of an unfinished sync

**Showed.** A stopped sync had all of one file, which had a hash. A bit of it flipped on the disk. After a new roster, or with the hash left out, the peer kept none of that file.

**Found by.** The seeded test of the bill, run with 500 sequences.

**Cause.** The importer tries a whole file against its sum, and took a mismatch to mean a wrong file. It asked whether rot explains that only of a published file.

**Fix.** It asks that of an unfinished job's file too, unless the pieces are in doubt. The sound pieces then pass as those of a partial file do.

**Cost.** Such a file is read from the disk once more.

**Test.** `TestRotInAWholeFileOfAnUnfinishedJobCostsOnePiece`.
