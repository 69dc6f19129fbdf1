# A paused takeover put an old release back

**Showed.** A thawed `get` displaced a newer run, and published the older release.

**Found by.** A model tester, on the hand-over between runs.

**Cause.** It used a listing that it had made before it had the lock.

**Fix.** Every run lists the vault under the lock.

**Cost.** One more listing in a takeover.

**Test.** `TestARunThatTakesOverListsTheVaultOnceItHasTheLock`.
