# Where a 304 had no ETag, each check read the pointer

**Showed.** An idle agent that followed a public versitygw bucket over HTTP made 30 requests and 15 reads in 15 checks.

**Found by.** A model tester. No release had the second request.

**Cause.** Such a 304 was rightly not believed, but the node read the file, and asked in the same way next time.

**Fix.** After a 304 that shows too little, the node asks that server by HEAD.

**Test.** The bare 304s in `TestAPolledDocumentCostsLittleAndMissesNoChange`.
