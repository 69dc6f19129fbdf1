# A follower never moved to the roster that replaced its only member

**Found by** a model tester, on leaving.

**How it showed.** The only member got a new key while a follower's `get` waited. The follower never finished.

**Cause.** It moves once it reaches too few members, but counted itself among them, and one is enough.

**Fix.** For that decision a roster's follower does not count itself.

**Test.** `TestAFollowerMovesOnceItsOnlyMemberHasANewKey` in internal/fleettest, which failed before.
