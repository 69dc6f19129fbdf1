# `verify` failed a sound copy if a `get` published meanwhile

**Found by** a model tester, on the promises, at bd063c0d.

**How it showed.** On busy cores, 7 of 164 verifies beside a `get` said that the last sync had not finished.

**Cause.** `replica.Last` looked for the copy's record in place, on its way out, and in the archive. A publish in between deletes the archive.

**Fix.** It then looks in place once more, where the new copy's record is.

**Test.** `TestTheCopyIsFoundThoughAnotherIsPublishedMeanwhile`.
