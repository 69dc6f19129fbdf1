# A file that had failed its sum came back from an earlier job

**Showed.** A cache damaged one byte of every read, and a run failed by the file's weak sum. Then the cache was mended, and the vault stopped showing the sum. The next run,
under a new seed, was killed. The one after said done with the damaged byte.

**Found by.** A developer, reading the code for [heard-sum-outlives-vault](heard-sum-outlives-vault.md).

**Cause.** The second run dropped the pieces that it had inherited, and then forgot why. But the failed job is a donor at every start until one publishes, so the third run inherited them again.

**Fix.** The note keeps that the file has failed until a job is done. Meanwhile a job with no sum or seal for that file inherits nothing of it (`Job.Spoilt`).

**Cost.** If the job changes yet again before one is done, what was saved of that file is fetched again.

**Test.** `TestAFileThatFailedItsSumIsNotInheritedOnceThatIsGone` fails without the fix.
