# A peer on a very thin link took ten times what the link allows

**Showed.** In the simulator's uneven seeds 7301208, 9101081 and 9107780, a link of a few hundred bytes a second kept its peer past the night's limit.

**Found by** sweeps of the simulator.

**Cause.** The trace of 7301208 shows a queue of 400 s on that link, and visits with a limit of 4 s. Each piece that the swarm brought counted as a good period, which put the limit back to its least.
Each visit then hung up before its answer came, and that answer lengthened the queue. The peer got 12 pieces in 42 minutes, from 138 polls.

**Fix.** A member gives a visit at least eight of the quickest round trips that its swarm measures, up to two minutes. Any visit of the circle that has run to its end caps that measure.

| Simulated night | Before | After |
|---|---|---|
| 7301208, whose limit is 42 minutes | 61 minutes | 30 |
| 9101081 | 54 | 38 |
| 9107780 | 35 | 29 |
| The mean of eight other seeds on the links of 9101081 | 89 | 36 |

**Tried.** Four round trips made a misled peer slower than before. Six and twelve did as well as eight. A bound of 16 minutes was no better than one of two.

**Cost.** Liars that have all of a member's links can hold each of its visits for two minutes, until it has visited one honest member in that circle. Followers heed no round trip, so they gain and lose nothing.

**Left.** These nights still take two or three times what the link allows. Heartbeats and greetings use much of the rest.

**Tests.** `TestASwarmThatIsClosedDoesNotFillTheLinkWithGreetings` now has the drawn limit, and not ten times that. `TestAVisitAllowsForTheSwarmsRoundTripUntilAQuickOneRefutesThat` is in protocol/poll.
