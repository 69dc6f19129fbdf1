# Reads that await their confirmation are bought again after a kill

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** Under `--trust-mtime`, a killed peer pays again for the chunks that no `HEAD` had confirmed yet. That
is about a second of reading, and none of it had been called saved.

**Cause.** `source.intake` holds such chunks in memory, since they may be a blend of two versions.

**Fix.** None yet, and none was tried. They would need a record of their own, which every path that resumes or imports a
job must distrust until the vault confirms it.

**Test.** `TestChunksThatAwaitTheirConfirmationOutlastAStop` in internal/source/web, which is expected to fail.
