# After a rollback, the mended release cost the whole of a large file

**Showed.** The node read 3,004 chunks of a file of which it had all but three bytes.

**Found by.** A model tester.

**Cause.** Hints led only from the last release in the list, so bytes that the bad release lacked were lost to all later ones.

**Fix.** If the current release is not the last, the history also gets a change that leads straight from it. That publish reads each large file that differs from either release.

**Test.** `TestAnInsertionCostsLittleWhicheverReleasesCameBetween`.
