# Under `--liars 0`, a late seal had saved chunks bought again

**Showed.** Five peers with `--faults byzantine --liars 0` were stopped at 60%. A seal with larger pieces came, and the same command bought 60 saved chunks again.

**Found by.** A tester of the core.

**Cause.** The first job took any one peer's word, and the sealed one counted as stricter, though its declaration was the same. So it kept no chunks that filled only part of a piece.

**Fix.** A job that declares no liars holds it against no earlier one that it allowed for none.

**Cost.** None. The seal judges those pieces as before.

**Test.** `TestALateSealKeepsWhatAJobWithNoLiarsHadSaved` fails without the fix.
