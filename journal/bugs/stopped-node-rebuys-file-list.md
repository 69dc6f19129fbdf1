# A node that is stopped while it reads the list of files keeps none of it

**Showed.** Seven runs of 8 s each, on a throttled vault, read 553 chunks of a release that has 199. The seventh got no further than the first.

**Found by.** A model tester, at e4c7020e.

**Cause.** A part of a seal was read into memory in one call, and was kept only once all of it had come.

**Fix.** What arrives of a list, a history, a table or a long trailer goes into a file that is synced twice a second, and the next run goes on from there. Each request is sized to take about a second, since it is counted before it is made.

**Test.** `TestAStoppedNodeKeepsWhatItHasBoughtOfASeal` in internal/fleettest/nightly, and `TestAPurchaseResumes` in internal/sections.
