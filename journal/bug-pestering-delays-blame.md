# Liars that pester thin links delay the blame of a wrong checksum (open)

**Showed.** Simulator seed 510012541 has a wrong checksum, links of 36 kB/s, and 9 liars of 36 that poll without pause. At its limit of 15 minutes no honest peer had blamed the checksum. None said done.
It was the only failure in 24,000 new nights, and 3e77f07 fails it too.

**Found by.** A sweep of the simulator.

**Cause.** Not traced. Each honest peer had some 4 MB of control traffic, for a dataset of 144 kB, and many said that the others answer too slowly. So the liars' polls probably crowd out the visits
that [raise the level](bug-long-links-delay-blame.md). We do not know when the night would end.

**Tried.** Nothing.

**Test.** `TestAWrongChecksumIsBlamedInTimeThoughLiarsPester` is that night, and is expected to fail.
