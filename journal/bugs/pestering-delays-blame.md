# Liars that pester delayed the blame of a wrong checksum

**Showed.** Simulator seed 510012541 has a wrong checksum, links of 36 kB/s, disks that take up to 2 s, and 9 liars of 36 that poll without pause. At its limit of 15 minutes no honest peer had blamed the checksum. None said done.

**Found by.** A sweep of the simulator.

**Cause.** We had guessed that the liars' polls crowded out the visits. They did take eight times each uplink, but the simulator lets messages overtake pieces, and the night failed just the same once they were paced.
A trace of one peer's backstop showed the cause. The level waits until the file has been read back, which took 270 s. Every round of visits meanwhile changed nothing, so its limit doubled, up to 64 s.
The liars leave visitors waiting, so each round ended in timeouts, and the next began with one visit at a time. A round then cost two limits and a rest, and the level needs a round for each doubling.

**Fix.** A round that ends while the peer reads its own disk back does not double the limit. If a round reached k-f peers, the next begins as wide as it was when a visit last completed.
The two went in together, and the night ends after about 8 minutes, of which the disk takes 4.5.

The flood is mended too. An idle host had answered without any bound. A visitor that has asked for everything twice now gets 4 KiB a second, which took the answers from 830% of the uplink to 11%.

**Test.** `TestAWrongChecksumIsBlamedInTimeThoughLiarsPester` is that night, unchanged. `TestAGuestThatNeverStopsAskingGetsATrickleFromAnIdleHost` holds the bound.
