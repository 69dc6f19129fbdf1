# A follower on the thinnest links crawls, or gains nothing

**Open.** This is what remains of [handshakes-choke-thin-follower](handshakes-choke-thin-follower.md).

**Showed.** From 16 agents and behind 8 kbit/s, a follower took 468 s for 60 kB, and a borrower took 209 s for 20 kB. Behind 3 kbit/s, a follower had none of its 5 kB after six minutes.

**Found by.** Trials of that mend.

**Cause.** In part, the calls of the swarm and of loans have a fixed limit of 20 s. In those runs links did open, but most closed within 10 to 30 s, before a piece had come. We did not trace which limit closed them.

**Attempt.** [Calls now take turns](../calls-in-turn.md), which ended the hang at 8 kbit/s. The limits do not yet grow with the spell of turns.

**Test.** `TestACallGetsThroughTheThinnestLinkInTheEnd`, which is marked as expected to fail. It shows only the fixed limit.
