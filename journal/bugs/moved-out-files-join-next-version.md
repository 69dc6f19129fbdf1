# Files that a user had moved out of a version became the next version's own

No release had this bug.

**Showed.** A user moved a folder out of `current`, and a release came before the agent had repaired the gap. The new version shared those files by hard links and made them read-only. The user's edit of one then changed `current`.

A sync also failed once if the missing file had a new mode in the release.

**Found by.** A model tester, who tried the change that spared the import a look at each file.

**Cause.** The import took a second link to the twin's file for proof that the last version still had it.

**Fix.** The short cut is deleted, and the import looks at the last version's name again. That costs one `statx` for each file.

**Test.** `TestANewVersionSharesNoFileThatAUserHasMovedAway`.
