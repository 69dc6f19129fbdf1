# After a member was removed, followers panicked as they left

**Showed.** Follower agents died on SIGTERM with an index out of range, and a `get` that had said done exited with 2.

**Found by.** A model tester. e4c7020e does not have it.

**Cause.** A follower remembered the members that it had introduced itself to by their indexes, and used those under a shorter roster to say goodbye.

**Fix.** An introduction under a new roster renumbers them by name, and drops those that have left it.

**Test.** `TestAGoodbyeReachesItsHoldersAfterAMemberIsRemoved`, which panicked before.
