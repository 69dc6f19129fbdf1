# `mete verify` failed a sound copy while the next `get` began

**Showed.** It said that the last sync had not finished, and went on doing so if that `get` was killed just then.

**Found by.** A model tester, on the check of the promises.

**Cause.** A job's record moves to the archive by way of `leaving`, one file at a time, and readers did not look there.

**Fix.** `replica.Last` looks in each place, in the order of the move.

**Cost.** None.

**Test.** `TestACopyIsVerifiedWhileItsRecordIsBeingArchived`.
