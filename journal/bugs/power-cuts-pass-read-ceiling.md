# Two power cuts nearly tripled the bill

**Showed.** A peer made 246 reads of 88 chunks. It now makes 98.

**Found by.** A model tester, on the manual.

**Cause.** Only time limited the reads that were not yet durable.

**Fix.** At most a sixteenth of a peer's part is asked for between two syncs, and `mete plan` quotes the cost of a cut. That takes at least sixteen syncs for each job.

**Cost.** The time has not been measured.

**Test.** `TestNoRequestLeavesBeforeItsCountAndEarlierReadsAreDurable`. The audit draws repeated power cuts.
