# To remove a dead machine in mid-sync had saved chunks bought again

**Showed.** Seven honest peers under the quorum rule, one dead from the start. At 75% it was removed, or rekeyed. Each of the rest dropped most of what it had saved, and bought 160 to 540 of 1,500 saved chunks again.

**Found by.** A tester of the core. It came with [refuted-job-is-inherited](refuted-job-is-inherited.md).

**Cause.** Any member that leaves an unfinished job was taken for one liar too many, so all that votes had settled was dropped.

**Tried.** To keep that if no unfinished job had a claim or a farewell of that member on record, while each had heard from more members than may lie. It was undone, since it [kept a forgery](purge-keeps-forgery.md).
It also failed for any peer that had been run for a moment under another seed or roster, as a tester of the core found.

To record vouchers, or to count only the votes of those who stay, would not do either. Honest peers sign what a quorum has settled, so a forgery can have a quorum without the votes of those who made it.
A peer that has met no lie has the same record in both cases, and a wrong copy is the worse outcome. Let the sync finish first: a dead machine counts among the f.

**Test.** `TestRemovingAMemberThatDiedInMidSyncCostsNothing` was expected to fail.

**Mended.** `purgedBy` is deleted. Within the declaration, a settled piece is true whoever leaves the roster. The rule broke the fourth promise on ordinary nights, to soften a night
for which nothing is promised. An operator who fears more liars raises `--liars`, which drops what votes settled (`TestVotesDoNotOutlastAStrongerDeclaration`). A peer that has itself met too many still drops it.

Three tests of the deleted rule are gone: `TestAnUnfinishedJobsVotesDoNotOutlastAMember`, `TestAnUnfinishedJobsVotesDoNotOutlastAMemberThatSignedNothing` and
`TestAnEarlierReleasesVotesDoNotOutlastItsRoster`. The two tests above and `TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied` hold what is left.
