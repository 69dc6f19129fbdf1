# A killed peer understated its reads

**Showed.** `done` said 196 for a bill of 400.

**Found by.** A model tester, on the manual.

**Cause.** The count was raised only in memory.

**Fix.** No request leaves until the count on the disk covers it.

**Cost.** The time has not been measured.

**Test.** `TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable`.
