# `mete verify` refused the copy in use

**Showed.** After a later `get` had failed, a sound copy and a damaged one got the same refusal.

**Found by.** A model tester, on plain use.

**Cause.** It opened only the newest job.

**Fix.** It uses the standing copy's own record, and says that a later sync is unfinished.

**Cost.** None.

**Test.** `TestVerifyChecksTheCopyInPlaceWhileTheNextIsUnfinished`.
