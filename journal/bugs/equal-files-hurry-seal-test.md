# A test of a half-uploaded seal failed on a busy machine

**Showed.** `TestAnAgentTakesANewSealOnlyOnceItsUploadIsWhole` found the new version in `current` before it had uploaded the second file.

**Found by.** A full run of the tests under load.

**Cause.** The test was wrong. Both new files had the same bytes, so the agent's next try took the second from the first, and made an exact copy. The test passed only if it looked within that quarter of a second.

**Fix.** The two files now differ, so the agent cannot finish before the upload does. The assertions are the same.

**Test.** That one.
