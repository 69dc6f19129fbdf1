# A file that was renamed in mid-sync, under a seal with a new piece size, lost saved chunks

**Showed.** Each of four peers bought 7 to 12 of its 275 saved chunks again.

**Found by.** A model tester, on the check of the promises.

**Cause.** Neither name nor version paired the files, and a seal finds only whole pieces by their hashes.

**Fix.** Under a seal, an unfinished file whose name has gone is also guessed by its size, if no other has that.

**Cost.** None.

**Test.** `TestFilesAreFoundByTheirContent`.
