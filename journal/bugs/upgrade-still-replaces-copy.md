# In two plain cases the upgrade still replaced an exact copy

**Showed.** After a night of 0790001, `get` replaced the tree, or refused to for an index that lay in it: under the quorum rule with `--trust-orders`
added, and in a fleet of three with `--checksums` and no flag changed.

**Found by.** A tester of the handover, attacking the fix of new-seed-replaces-copy.

**Cause.** Each job had to be content with what the other settled. The record of 0790001 does not say that it trusted its orders, though it did.
And three peers then allowed for no liar, which does not matter to a copy that has matched its hashes.

**Fix.** A copy of an earlier release takes a guest with `--trust-orders`. One that rests on hashes takes any guest of the same pieces that believes no more than it did.

**Cost.** None.

**Test.** `TestACopyOfAnEarlierReleaseTakesAGuestThatTrustsItsOrders` and `TestACopyThatRestsOnHashesTakesAGuestThatBelievesLess`, which failed before the fix.
