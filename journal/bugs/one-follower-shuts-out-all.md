# One hostile follower could keep every place for followers

**Showed.** A liar took 24 places at each of three agents, and replaced each connection after 5 s. After 200 s an honest follower had nothing in three runs of four.

**Found by.** A model tester, at e4c7020e.

**Cause.** `seatFollower` in protocol/poll and `evict` in protocol/swarm both spare a young connection, even if it asks for nothing. The caller chooses how old its connections get.

**Fix.** Where followers may lie, a host gives one place by lot, and takes the place of any guest that has asked for nothing. See [the choices](../places-by-lot.md).

**Test.** `TestOneFollowerCannotKeepEveryPlaceAtAHost` in internal/protocol/poll.
