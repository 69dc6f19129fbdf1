# A new job preferred a damaged file to its saved repair

**Showed.** A peer repaired 20 chunks and was stopped. After another file changed, it read them again.

**Found by.** An outside test of 0790001.

**Cause.** The published copy was the first donor, and was believed on its record's word. The repair was deleted before the
damage showed.

**Fix.** A published job with files under repair is two donors, the repairs first. An unfinished donor's bytes are hashed as
they are taken, so an older donor makes up for damage in either.

**Cost.** A new job hashes what an unfinished one had received, once more than before.

**Test.** `TestANewJobTakesWhicheverOfARepairAndTheOutputIsSound`. It loses a piece if the donors change places, and another
if the repair is not hashed.
