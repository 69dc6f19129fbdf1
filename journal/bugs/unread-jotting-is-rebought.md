# A passing error at the start cost the pieces that had only been jotted down

**Showed.** In a test: a piece was [jotted down](slow-sync-pays-twice.md), and at the next start its file could not be opened for a moment. The vault was asked for it again.

**Found by.** Reading the code.

**Cause.** Any failure to read it back was taken for a loss, after a restart and when a job came back.

**Fix.** An error is no loss here either. A restart tries again before the piece is read or overwritten, and stops if that fails too. A job that comes back stops at once. Only a block that keeps failing on a disk that answers is given up.

**Cost.** Such a run ends with an error, and the next goes on.

**Test.** `TestAFileThatCannotBeOpenedHasNotLostWhatWasJotted` and `TestAJobThatComesBackToAFileThatCannotBeOpenedKeepsWhatItHadJotted` fail without the fix.
