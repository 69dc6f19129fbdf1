# One hostile follower can keep every place for followers

**Showed.** A liar took 24 places at each of three agents, and replaced each connection after 5 s. After 200 s an honest follower had nothing in three runs of four.

**Found by.** A model tester, at e4c7020e.

**Cause.** `seatFollower` in protocol/poll and `evict` in protocol/swarm both spare a young connection, even if it asks for nothing. The caller chooses how old its connections get.

**Open.** A newcomer needs a chance of a place whatever the holders do. Idle holders should give way first: with lots alone, a follower still took 167 s.

**Test.** `TestOneFollowerCannotKeepEveryPlaceAtAHost` in internal/protocol/poll is expected to fail.
