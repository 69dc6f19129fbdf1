# If a path or an ETag was not UTF-8, no dossier proved anything

**Showed.** For data at `/caf%E9/`, `mete evidence check` said of each true dossier that it was not signed for this job.

**Found by.** A tester of operations, as a way round [latin1-url-rereads](latin1-url-rereads.md).

**Cause.** JSON spoilt those bytes in the `job.json` beside the dossiers, which so described another job.

**Fix.** It has them in hex as well, as the job's record does, and by the same code.

**Cost.** A new field, only in such a `job.json`. One that an earlier build wrote has lost the bytes, and stays as it is.

**Test.** `TestADossierProvesThoughAPathOrAnETagIsNotUTF8` fails without the fix.
