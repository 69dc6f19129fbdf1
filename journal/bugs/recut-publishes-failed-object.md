# An object that had failed its MD5 was published, once it fitted in one piece

**Showed.** A bit flipped in a small S3 object of several pieces, and the sync was cut short. The next release was larger, and so were its pieces. The peer said `done` with the damaged file.

**Found by.** A model tester, on the importer. dea0d410 has it too.

**Cause.** The sum of such an object is only presumed from its ETag. The importer left it to the new job, and that leaves a file of one piece to its reader. This file had no reader.

**Fix.** The importer tries the sum on such a file of an unfinished job, unless a reader has. A file that fails is kept as remnants, and not as a piece. Its reader takes those up, asks the vault whether the sum is one, and reads again only if it is.

**Cost.** Where ETags are no MD5s, as under SSE-KMS, such a file is not called saved until a reader has taken it up. Another member may read it meanwhile.

**Test.** `TestAFileThatBecomesOnePieceIsHeldToItsPresumedSum`.
