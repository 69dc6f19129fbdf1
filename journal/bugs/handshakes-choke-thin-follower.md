# A follower on a very thin link fills it with calls that it then abandons

**Showed.** Behind a link of 8 kbit/s, a follower that wanted 5 kB from 16 finished agents had none of it after 240 s. It had up to 59 connections open at once.

**Found by.** A model tester.

**Cause.** The swarm's search, the borrower and the introductions each begin calls at a fixed pace, and give them up after a fixed time. Together they began more than the link could carry, so no handshake ended in time.

**Fix.** Once three handshakes in a row have run out of time behind a queue, the process makes one call at a time, and leaves most of the link to the data. See [calls in turn](../calls-in-turn.md).

**Test.** `TestCallsAtAFixedPaceGetThroughAThinLinkAndLeaveRoomForData`. `TestCallsThatFailOnAQuickLinkKeepTheirPace` holds the other side.
