# A zone whose nodes started a moment late was left with too few readers

**Found by** `TestAsManyNodesReadAsThereAreSeatsAndEachZoneHasItsPart`, once it was run on more than one seed.

**How it showed.** On one simulated night in four, some zone of four had under two of the twelve readers.

**Cause.** The seats did move, but after their old holders had read most of their parts. A node waited for calm after every change, so each zone's move put off
the next zone's. And it waited twice as long as word of a rival had ever taken, which late nodes with early clocks make about a second.

**Fix.** The wait runs from the last taking of an empty seat, and lasts four round trips.

| Wait | Nights of 32 with a thin zone | Copies read |
|---|--:|--:|
| As before, but not restarted by a move | 3 | 1.046 |
| Four round trips | 0 | 1.038 |
| Two round trips | 0 | 1.038 |

Those nights showed a second miss: on 1 to 4 of 32, a node left just over two seconds after the last was done. It had turned a caller away, and stayed a second for the next call
and a second for the handshake. A node that is being stayed for now calls after 0.8 s, so the stay is 1.8 s with the same slack.

**Test.** That test has its limits of dea0d410 again, on eight seeds in place of one. They also held on 64.
