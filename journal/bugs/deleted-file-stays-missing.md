# A deleted file stayed missing for up to a week

**Showed.** A file was deleted from `current`. It stayed away until the scrub came to it, and `status --wait` passed.

**Found by.** A model tester.

**Cause.** The agent noticed only a version that was gone or emptied.

**Fix.** The caretaker looks at a sample of the entries every few seconds, and at all of them about once a minute. What is missing or of the wrong shape starts a repair.

**Test.** `TestTheVersionInUseIsRepairedAndStaysHeldWhicheverJobRuns` and `TestEveryFileOfALargeTreeIsLookedAt`.
