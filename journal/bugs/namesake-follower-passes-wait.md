# A follower with the operator's name passed the wait

**Showed.** One liar made `--wait` exit with 0 on the old release.

**Found by.** A model tester.

**Cause.** A check by the operator's namesake vouched for the fleet, and a holder of a secret picks its own name.

**Fix.** Every agent checks the vault for a wait, and counts as current only after its own check. Names count for nothing. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestAWaitNeedsEachAgentsOwnCheck`, and `TestWaitsThatMayBeALiarsCostFewListings`.
