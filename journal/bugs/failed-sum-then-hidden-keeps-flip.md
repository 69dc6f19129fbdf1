# Bytes that had failed their sum were called done once the vault stopped showing it

**Showed.** A cache damaged one byte in every read, so three peers failed by a right `Content-MD5`. The cache was mended, and the header went.
All three then said done with the damaged byte.

**Found by.** A tester of the fix for [vanished-sum-keeps-flip](vanished-sum-keeps-flip.md).

**Cause.** A failed sum was struck from the note. A peer that saw the sum itself kept the pieces, and the next run knew nothing against them.

**Fix.** Such a peer notes that the file has failed. A run that finds this, and is not shown the sum, first lets go of the file (`dropUnjudged`).

**Cost.** If the sum was wrong and has been removed, the file is fetched again. `--skip-weak-checksums` still keeps it.

**Test.** The case "was right, and is hidden" of `TestAHeardSumThatHasFailedDoesNotOutliveTheVaultsFault` failed on all three peers before the fix.

**Tried.** To drop the pieces as the failed run ends is simpler, but `--skip-weak-checksums` would then pay for them again, which `TestASumThatIsSimplyWrong` forbids.
That was reasoned, not run.
