# Spot checks were read three times

**Showed.** A peer read 207 chunks under a ceiling of 200.

**Found by.** A model tester, on the core.

**Cause.** A piece's second read did not skip them.

**Fix.** It skips those that were themselves read twice.

**Cost.** The time has not been measured.

**Test.** `TestASecondReadSkipsOnlyASpotCheckThatWasReadTwice`.
