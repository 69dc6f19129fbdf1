# A peer that was fed a drip from its start never looked elsewhere

**Showed.** Among seven simulated peers a wiped one held a third of its copy after 15 minutes, for a copy of 40 s. So did a newcomer, with less, beside a liar that trickles.

**Found by.** An outside test of 0790001.

**Cause.** Its one near neighbour limited takers for the sake of one that once gave, which was the wiped peer itself. And a peer judges a pace by its own best,
so a drip never counted as a stall.

**Fix.** A giver whose credit is spent keeps no limit on. A peer that has two minutes to go when a neighbour is done visits others for 10 s now and then,
and goes on while that brings more. Liars need not say that they are done, so a peer that is not half-way after 10, 20, 40... minutes does so too. Such a probe leads to no read.

**Cost.** A sound night of over twenty minutes now has a probe or a few, and what they bring may cross between regions. We did not measure how much.

**Test.** `TestAWipedPeerIsNotHeldBackByWhatItOnceGave`, `TestANewcomerLooksPastANeighbourThatDrips` (one seed of its two) and
`TestAPeerThatIsFedADripLooksElsewhereThoughNoNeighbourIsDone` failed on 0790001.
