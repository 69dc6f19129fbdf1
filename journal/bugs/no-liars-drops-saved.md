# Going from the crash rule to `--liars 0` dropped saved pieces

**Showed.** Each peer bought 20 to 44 of its 310 saved chunks again.

**Found by.** A model tester, on the check of the promises.

**Cause.** Any declaration of `--faults byzantine` counted as stronger, though such a job takes any one peer's word too.

**Fix.** `Job.Covers` holds for every job that does.

**Cost.** None.

**Test.** `TestSavedPiecesStaySettled`.
