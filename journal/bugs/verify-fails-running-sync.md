# `mete verify` could make a running sync fail

**Showed.** Both found the same damage at once. The sync exited with 1, on a temporary file that verify had renamed.

**Found by.** An outside test of 0790001.

**Cause.** Verify noted damage for the next run, with no lock, under the temporary name that the sync uses.

**Fix.** It writes nothing. Every run now reads every byte, and so finds the same damage by itself.

**Cost.** None.

**Test.** `TestVerifyWritesNothing` fails when verify is made to update that note again.
