# Liars that gave early kept a late peer on a drip for hours

**Showed.** Among 24 simulated peers, 9 served true pieces for a minute and then kept asking. A peer that started after the rest were done took over two hours, for a copy of 40 s.

**Found by.** An outside test of 0790001.

**Cause.** A peer that is done limits takers while one that once gave is asking. The limit came from its best download rate, which faded once nothing came in,
down to four pieces a second. And the takers' lot went by old gifts, of which a latecomer has none.

**Fix.** Once a peer is done that rate no longer fades, and old gifts have no weight. A peer that got less than a quarter of its copy from others in this run,
as after a restart, has no measure of its uplink, and so sets no limit. A request for no piece no longer counts as asking: it kept the limit on at no cost to the liar's credit.

**Cost.** Leeches get more from peers that are done, up to the two copies after which they are banned.

**Test.** `TestLiarsThatGaveEarlyDoNotStarveALatePeer`, with the new attacks `usury` and `feign-need`. On 0790001 the late peer held a fifth to a half after three minutes;
now it is done in 7 to 12 s. Each case of `TestAPeerThatIsDoneDoesNotRationForALiarsSake` failed with its part of the fix taken out.

**Left.** The limit on a visit still grows only at the end of a circle, which at 800 peers can take most of an hour if every visit runs out of time.
We saw no rule for growing it sooner that liars could not either trigger or block, and tried none.
That costs only time, and speed under attack is not promised.
