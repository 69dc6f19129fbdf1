# A get with no job yet read its checksums past the cap

**Showed.** Under `--max-reads 50`, nginx served 183 chunks to two runs that waited for the list of files.

**Found by.** A model tester.

**Cause.** `Terms.WithinCap` went by the record of a job, and there was none yet.

**Fix.** It adds the pending reads and [the documents' tabs](../document-tabs.md). A sync that has any of those is under way, so its repeats count, and need room under the cap.

**Test.** `TestAListKeepsToTheCapBeforeAJobBegins`. It keeps the job from beginning by an outage of the vault.
