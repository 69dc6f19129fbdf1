# The test of a killed publish failed now and then

**How it showed.** `TestAKilledPublishResumesEvenAfterAForget` failed once in CI: the second run uploaded two files, where the test allows one.
Under the race detector on four busy cores it failed 272 times in 800.

**Cause.** The test was wrong. Its store fails the third of three parallel uploads, and the test took the first two for complete. But that failure cancels
the uploads that are still reading their files, as it should.

**Fix.** The test's store now takes one call at a time, so the first two uploads finish before the third fails. The test's assertions are unchanged. It then passed 800 times in 800.
