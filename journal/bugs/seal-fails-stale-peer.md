# Under a seal, a peer behind a stale cache fails beside finished peers

**Showed.** One of four members read other bytes under the current ETag. It blamed the seal and exited with 1. With only a SHA-256 it gets an exact copy from the others.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** Two reads that missed the seal ended the job.

**First fix.** If every file had a hash too, such a member waited for the fleet's copy, but only until a standstill of 30 s. So a vault outage or a restart of the others still failed it, and a seat's holder failed at once.

**Fix.** Under any seal, with a roster or with seats, the member complains, stops reading, and takes the piece from its fleet. [The complaints of others](../misled-peers.md#the-rules-in-detail) decide whether the seal is wrong.
Only complaints of this run count, since the reports on record outlive the fault that caused them.
3,000 new simulated nights kept every promise: 2,300 with stale members, seats or followers, and 700 with a wrong seal. So did 1,500 more after the last changes. A stale member failed a right seal in two of all those, both of which had several stale members.

**A wrong step.** At first agents under `--seal` waited too. Their tries then fell out of step, and one that was waiting missed the purge of the cache, as `TestAgentsWaitOutAStaleCache` showed. They still end a try at once, and finish in the next.

We had feared that, with no hash, the member would say `done` on the seal's word alone. But so does every peer that never read that piece.

**Cost.** A wrong seal is reported later. That is a round trip in a small fleet, and one or two rounds of visits in a large one or with seats. It is 30 to 40 s where too few members are running.

**A last fix** (stale-peer-fails-alone). A stale member still failed if it started over 30 s before every other, since one that is run alone under a wrong seal sees just the same. But no timeout may fail a member that its fleet would finish.
It now waits and says why, unless it has `--overdraft`, or another member's report is on its record. So a member that first starts after its fleet has failed and left waits too, as it would under a sound seal.

**Left.** If `--beta` lets all the other members fail, a lone member is a whole fleet and must report a wrong seal, so it still fails. Two stale members can fail, if the rest go away before delivering a first piece. The failure is clear, loses nothing, and fails no sound member.

**Test.** `TestAPeerBehindAStaleCacheFinishesUnderASeal` failed before. `TestDrawnNightsWithStalePeersUnderASeal` draws faults around such members, and `TestAWrongSealBesideAHashIsBlamedWithOrWithoutAFleet` keeps the error.
`TestAStalePeerOutwaitsAFleetThatItHasYetToMeet` was expected to fail. The lone member of the test before it, and of `TestOneNodeThatBlamesASoundSealFailsNoOther`, now has an overdraft.
`TestALoneMemberUnderAWrongSealSaysWhyItStays` pins the wait of one that has none. One that has failed stays to tell its partners, and no longer says that it "has finished".
