# A fleet that was late all together read for peers that were only slow

**Showed.** With 48 simulated peers that start over half a minute and no fault, the worst read 1.13 shares for 0.63 under the crash rule, and 23.1 for 12.0 under the quorum rule.
Busy processors did the same. The reads stayed within the credit, so no bound was passed.

**Found by.** A developer of [the work that did not land](../unlanded-work.md).

**Cause.** To those who were up first, a fleet that starts slowly looked half dead. Only peers heard of within the patience counted as living, so once word took
longer than that a part of the fleet was suspect. And near the end a stall doubled its readers in less than a round trip between busy peers.

**Fix.** `advice/pace.go`. A peer that has never been heard of is not suspect while others are still arriving briskly. The patience is at least eight round trips to the
median neighbour that the peer dialled, queues included.

**Cost.** Suspicion comes later on such nights. Liars that arrive one by one can put it off, by some 20 s by the first author's reckoning, and neighbours that
delay their heartbeats can stretch the patience up to eightfold. Neither touches the backstop. Four simulated nights with dead peers or liars took the same time and reads as before.

**Test.** `TestALateFleetReadsNoMore` holds 32 peers to 1.06 times a quiet night's reads. Before the fix three of its four nights failed, at 1.07 to 1.23; now the worst is 1.02.
