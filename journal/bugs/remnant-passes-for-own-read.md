# Chunks that votes had settled could pass for an own read, two jobs later

**Showed.** Only in a test. A job with other pieces kept part of one from its donor, which votes had settled, and read the rest. A third job, which allowed for more liars and so trusted no votes,
took the whole piece as this peer's own read. Had the first job's liars been too many, their forgery would have stayed.

**Found by.** A tester, reading the code.

**Cause.** A read goes round a piece's remnants, and its record does not say so.

**Fix.** A job notes each piece that gets a remnant which was no read of this peer's. No later job takes that piece as firsthand.

**Cost.** Such a job reads those pieces again, at most two for each run of saved ones. Records of earlier releases lack the note.

**Test.** `TestChunksThatVotesSettledDoNotBecomeAnOwnRead` fails without the fix.
