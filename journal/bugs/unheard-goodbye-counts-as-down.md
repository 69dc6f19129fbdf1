# A follower that exited while all members were down counted as down

**Showed.** The members came back with their rolls, and `status --wait` failed for 25 hours over a follower that had been stopped in order.

**Found by.** A model tester.

**Cause.** A roster's follower said goodbye only to members.

**Fix.** If too few members take its goodbye, it gives that to other followers, which [keep it for the members](../rolls-that-outlast-crashes.md).

**A limit.** A node that is stopped when no other node runs, and never returns, leaves just what a crash leaves on every other machine.

**Test.** `TestFollowersKeepGoodbyesForMembersThatAreDown`, which failed before, and `TestAMemberTakesOnlyGoodbyesFromAFollower`. `TestANodeThatIsStoppedAfterAllOthersIsNotDown` is expected to fail.
