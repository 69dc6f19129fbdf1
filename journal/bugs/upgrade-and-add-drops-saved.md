# An upgrade that also added a member dropped an unfinished sync

**Showed.** Four peers of 0790001 under the quorum rule were stopped at 40%. They were upgraded, and a fifth was added. Each reused none of some 330 saved chunks. Either step alone kept them.

**Found by.** A tester of operations. It came with [refuted-job-is-inherited](refuted-job-is-inherited.md).

**Cause.** 0790001 recorded no keys, so any other roster counted as one from which liars had been removed.

**Tried.** To spare a roster that has grown. It was undone, since such a roster may have lost its liars too, and it then [kept their forgery](purge-keeps-forgery.md). Upgrade, let the sync finish, and then add members.

**Test.** `TestARosterThatHasGrownSinceAnEarlierReleaseCostsNothing` was expected to fail.

**Mended** with [removed-member-drops-saved](removed-member-drops-saved.md): no change of roster drops settled pieces. The test is now an ordinary one.
