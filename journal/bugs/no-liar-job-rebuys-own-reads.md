# A job that allowed for no liar recorded no own reads

**Showed.** Three peers under `--faults byzantine --liars 0` were restarted with a stricter declaration, and bought 579 of their 988 own saved chunks again.

**Found by.** A model tester, on the core.

**Cause.** The core runs such a job as the crash rule, and left the record of own reads to the depot. The depot saw the signed rule, and left it to the core.

**Fix.** The core records them, since such a job has SHA-256 roots.

**Test.** `TestOwnReadsAreRecordedWhereNoMemberLies`.
