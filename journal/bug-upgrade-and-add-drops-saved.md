# An upgrade that also added a member dropped an unfinished sync

**Showed.** Four peers of 0790001 under the quorum rule were stopped at 40%. They were upgraded, and a fifth was added. Each reused none of some 330 saved chunks. Either step alone kept them.

**Found by.** A tester of operations. It came with [refuted-job-is-inherited](bug-refuted-job-is-inherited.md).

**Cause.** 0790001 recorded no keys, so any other roster counted as one from which liars had been removed.

**Fix.** One that has grown does not.

**Cost.** If more peers lied than were declared, and the upgrade replaces them by still more members, a peer that saw no sign of that keeps what they settled. Nothing is promised for such a night.

**Left.** Under any other new roster such a job is still dropped, as in [removed-member-drops-saved](bug-removed-member-drops-saved.md).

**Test.** `TestARosterThatHasGrownSinceAnEarlierReleaseCostsNothing` fails without the fix.
