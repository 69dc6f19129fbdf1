# One follower made honest members serve forged pieces

**Showed.** Under a seal, members passed on a follower's forged deltas. A late member banned them all, and read much of the data from the vault. No copy was wrong.

**Found by** a model tester.

**Cause.** Deltas were cached under the first 8 bytes of a root, which are an XXH3, before the core had judged them.

**Fix.** A delta is cached under the whole root that it gave, and is served only while the node holds that root. `Exchange.Distrust` is gone.

**Test.** `TestARelayPassesOnNoRecipeForBytesThatItHasNotStored`.
