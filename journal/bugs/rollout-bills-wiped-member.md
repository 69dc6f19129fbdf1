# During a roll-out, a member with an empty disk buys its share of a release that its peers keep

**Showed.** The member read 554 to 604 chunks of a release of 3,200. With no roll-out it read 3.

**Found by.** A model tester, at e4c7020e.

**Cause.** The other agents have moved on to the roll-out's job, so the member can only borrow the current release. It begins its own reads after a second, just as it first looks for a lender, and goes on with them while loans feed it.

**Fix.** A member with no company in its job looks for lenders before its first read, and reads nothing on advice while they feed it. See [the choices](../places-by-lot.md).

**Test.** `TestNothingIsBoughtThatTheFleetHas` in internal/fleettest/nightly, and `TestLoansHoldBackOnlyAMemberThatHasNoCompany` in the core.
