# To remove a dead machine in mid-sync had saved chunks bought again (open in part)

**Showed.** Seven honest peers under the quorum rule, one dead from the start. At 75% it was removed, or rekeyed. Each of the rest dropped most of what it had saved, and bought 160 to 540 of 1,500 saved chunks again.

**Found by.** A tester of the core. It came with [refuted-job-is-inherited](bug-refuted-job-is-inherited.md).

**Cause.** Any member that leaves an unfinished job was taken for one liar too many, so all that votes had settled was dropped.

**Fix.** That is kept if no unfinished job has a claim or a farewell of that member on record, or has seen it lie, while each has heard from more members than may lie.

**Cost.** Vouches are not recorded. So if more peers lie than were declared, and those that are then removed have only ever vouched, what they settled is kept. Nothing is promised for such a night.

**Left.** A member that had signed something. Honest peers sign what a quorum has settled, so a forgery can have a quorum without the votes of those who made it, and it is not enough to count the rest.
A peer that has met no lie has the same record in both cases, and a wrong copy is the worse outcome. Let the sync finish first: a dead machine counts among the f.

**Test.** `TestRemovingAMemberThatHadNoHandInAJobCostsNothing` fails without the fix. `TestRemovingAMemberThatDiedInMidSyncCostsNothing` is expected to fail.
