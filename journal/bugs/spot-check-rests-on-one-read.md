# After a restart a spot check could rest on one read, where reads are made twice

**Showed.** A peer is killed between the first and the second read of a piece, and the first was damaged on its way. After the restart a spot check of that chunk is
answered from what was kept, and would convict those who signed the true bytes. This was shown on a node's parts, and not in a fleet.

**Found by.** Reading the code.

**Cause.** The depot gave any chunk that had been paid for, and the beginning of a piece is kept before its second read.

**Fix.** Under `--read-twice` such a chunk counts as the first read of the spot check, which goes on until two agree.

**Cost.** One chunk for such a check, where it was none.

**Test.** `TestASpotCheckDoesNotRestOnAPartThatWasReadOnce`, which fails without the fix.
