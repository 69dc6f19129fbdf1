# After "no result can be trusted", the next job trusted that result

**Showed.** Three of ten peers lied where one was declared, and the others stopped with that error. The operator removed the
three. Up to all seven then said done with a forged piece.

**Found by.** A tester of the core.

**Cause.** What the false quorums had settled stayed settled on the disk, and trust in a donor went by its declaration alone.

**Fix.** A peer records that the declaration was refuted. Such a job gives only this peer's own reads and files that matched
a checksum. If it is run again, it is put by and begins afresh.

That alone was not enough. A peer that had met no liar kept its forgeries and passed them on, and in two of four reruns of the case
others failed over that. So an unfinished job's votes also lapse when one of its members is removed or gets a new key (`purgedBy`). 0790001 recorded
no keys and no refutation. Its unfinished jobs count as purged under another roster, and as refuted if they took verdicts back.

**Cost.** The rest is fetched again, also if the cause was this peer's own bad reads, or if the member was removed in mid-sync for another
reason ([removed-member-drops-saved](removed-member-drops-saved.md)). Adding a member costs nothing. The job's record grows by 20 bytes a peer.

**Test.** `TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied`, `TestAnUnfinishedJobsVotesDoNotOutlastAMember`,
`TestAJobThatAnEarlierReleaseRefutedIsNotBelieved`, `TestARefutedCopyDoesNotStandForANewSeed` and `TestAGuestThatFindsTooManyLiarsTellsItsHost`.
Each fails with its part of the fix taken out.

**Left.** A peer that said done on a night with more liars than were declared, and noticed nothing, keeps that copy. Its record is that of a
sound night. So raise `--liars` too, as the error says; then no peer reuses a quorum's word.
Nothing is promised for such a night.

**Since.** Removing a member no longer drops anything, and the tests of that rule are gone. Raising `--liars` does; see [removed-member-drops-saved](removed-member-drops-saved.md).
