# One node with a stale cache failed every follower and holder at the next stall

**Showed.** Under a right seal one node of four read old bytes, and failed. The vault was then down for 70 s. All three sound holders failed, saying that the members had found the seal wrong. So did a roster's follower. dea0d410 has it too.

**Found by.** A model tester, on the core.

**Cause.** Where nobody lies, one node's failure and a stall of 30 s ended the job at any node that is on no roster.

**Fix.** Such a node keeps what its last visit showed of each member. Unless more than f have failed, it waits while others are at work or too many are silent. A holder waits for its own reads, and counts a vacant seat as silent.

**Cost.** A follower of a large fleet takes longer to report a wrong hash, since it must hear from more members. If the failed members' machines vanish first, and refuse no calls, it waits and says that they seem to be gone.

**Later.** Another tester found stale-node-fails-in-restart: a follower still failed if the sound members were down for over 30 s, with ports that refused it. Now [the stale member does not fail](seal-fails-stale-peer.md), so the follower has no failure to follow.

**Test.** `TestOneNodeThatBlamesASoundSealFailsNoOther`, `TestHoldersWaitForVacantSeatsBesideAFailedNode` and `TestAFollowerOutwaitsARestartOfAllButAStaleMember`.
