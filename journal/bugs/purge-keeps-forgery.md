# To remove the liars no longer purged their forgery

**Showed.** Three of ten peers lied where one was declared. They vouched for a forged piece, and signed nothing. The sync was stopped and the three were removed. All seven others then said done with the forgery.
So they did if the first run was 0790001's, and the upgrade removed the three and added four.

**Found by.** A tester of the core. It came with the fixes of [removed-member-drops-saved](removed-member-drops-saved.md) and [upgrade-and-add-drops-saved](upgrade-and-add-drops-saved.md).

**Cause.** One took a member that had signed nothing for idle, but vouches settle pieces too. The other took a larger roster for one that nobody had left.

**Fix.** Both are undone.

**Cost.** Those two bugs are open again. They cost reads, where this gave a wrong copy.

**Test.** `TestAnUnfinishedJobsVotesDoNotOutlastAMemberThatSignedNothing` and `TestAnEarlierReleasesVotesDoNotOutlastItsRoster`.

**Since.** Removing a member no longer drops anything, and the tests of that rule are gone. Raising `--liars` does; see [removed-member-drops-saved](removed-member-drops-saved.md).
