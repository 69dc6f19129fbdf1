# A get with no job yet reads its checksums past the cap

**Showed.** Under `--max-reads 50`, nginx served 183 chunks to two runs that waited for the list of files.

**Found by.** A model tester.

**Cause.** `Terms.WithinCap` goes by the record of a job, and there is none yet.

**Fix.** None yet. It would have to add the pending reads. Those are kept under the name of the data, which is not known before the list is read.

**Test.** `TestAListKeepsToTheCapBeforeAJobBegins`, marked as a known bug. It keeps the job from beginning by an outage of the vault.
