# A slow fleet read the seal's table many times, whatever its patience

**Showed.** Twenty simulated peers on long links, with a patience of a minute and no fault, read 4,215 to 4,238 chunks for 4,043. A busy machine did the same to real peers.

**Found by.** A developer of [the work that did not land](../unlanded-work.md), from a test of the plan that failed under load.

**Cause.** A peer that had lacked a page of the table for two seconds began to stand in for its readers, up to fifteen of them. `--patience` had no say.

**Fix.** Those steps are an eighth of the patience, and at least a second. With the default nothing changes.

**Cost.** With a longer patience, a page that a liar withholds comes later.

**Test.** `TestASlowButPatientFleetReadsTheSealOnce` failed on all three seeds before the fix.
