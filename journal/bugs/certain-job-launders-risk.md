# A job that took no risk passed on what a risky one had settled, as if it were certain

**Showed.** A night at `--risk .5` under a seed, then one with no seed, then `--risk 0`. The last read nothing, and kept it all. Without the night
in between it read 349 chunks. No liar was staged. Likewise an unfinished job with hashes cleared what `--trust-orders` had settled.

**Found by.** A tester of the handover.

**Cause.** `Job.Covers` let off a job whose quorums were larger than its liars, as it never took its declared risk. But its donors may have.

**Fix.** Before a job takes pieces that rest on reader orders, or has a guest that does, its record gets a mark. A marked job is held to the
risk and the `--trust-orders` that it declared, and passes the mark on.

**Cost.** The mark is for the whole job, and lasts while any file is handed down by votes. A lower risk then reads again all but this peer's own reads.

**Test.** `TestAJobThatTakesNoRiskDoesNotClearWhatItInherits`. Three of its cases failed before the fix. The guest's mark has no test.

**Not chosen.** Having such a job take only what `--risk 0` would. A fleet of 40 to 150 that upgrades with no seed would read everything again.
