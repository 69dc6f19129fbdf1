# A kill just after the exchange had the older copy set aside

**Showed.** `TestGetKilledAtRandom` failed in 4 runs of 24 with the first draft of the handover, because something was set
aside.

**Found by.** That test. 0790001 did not have it.

**Cause.** After such a kill the output is the new copy, and the receipt in `published` is still the old one's. The next
job's `Reclaim` found the new files intact, and wrote their stamps into the old receipt. That then no longer vouched for the
old files.

**Fix.** `Reclaim` amends the receipt that describes the output, and leaves alone one that a sweep still needs.

**Cost.** None.

**Test.** `TestReclaimAfterAKilledPublishSetsNothingAside` kills a Publish at each step, and failed at the 19th.
`TestGetKilledAtRandom` is unchanged, and then passed 30 times running. It had also passed 18 of 18 on that day before the
fix, so the first test is the evidence.
