# A wrong sum that a peer had heard failed it for ever

**Showed.** One peer's host sent a stale `Content-MD5`, and the others heard it and failed too. Once the header was removed or corrected,
the first finished. The others failed on every run, by a sum that no host gave any more.

**Found by.** A tester of the fix for [unchecked-peer-keeps-flip](bug-unchecked-peer-keeps-flip.md), which caused it.

**Cause.** A heard sum was kept for as long as the file's version stayed, and a weak sum is no part of the version.

**Fix.** A run that has failed strikes the sums that did not match from its note as it ends (`closeDisk`). Whoever still sees one tells it
again. The sum may have been right, so a peer that had it only from the note first drops the file's pieces. Heard sums are still told on:
the pieces that rely on them travel on too.

**Cost.** Such a peer fetches the file again in its next run. One that was killed before its run ended keeps the sum, and tells it back to
the others. So a fleet whose runs are stopped at the first failure may fail several times more. That is the known issue
stopped-run-passes-sum-back. `TestAWrongSumDoesNotOutliveAStoppedRun` shows its first step, and is expected to fail.

**Test.** `TestAHeardSumThatHasFailedDoesNotOutliveTheVaultsFault`. With the sum kept, "removed" and "corrected" fail. With the pieces kept,
"was right" fails.
