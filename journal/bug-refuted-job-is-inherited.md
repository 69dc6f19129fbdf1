# After "no result can be trusted", the next job trusted that result

**Showed.** Three of ten peers lied where one was declared, and the others stopped with that error. The operator removed the
three. Up to all seven then said done with a forged piece.

**Found by.** A tester of the core.

**Cause.** What the false quorums had settled stayed settled on the disk, and trust in a donor went by its declaration alone.

**Fix.** A peer records that the declaration was refuted. Such a job gives only this peer's own reads and files that matched
a checksum. If it is run again, it is put by and begins afresh.

**Cost.** The rest is fetched again, also if the cause was this peer's own bad reads. A peer that never noticed still holds
its forgeries, and passes them on: in two of four reruns of the case, others failed over that on the next night. None that
had failed with this error said done wrongly. So raise `--liars` too, as the error says; then no peer reuses a quorum's word.

**Test.** `TestWhatVotesSettledIsNotBelievedOnceTooManyHaveLied`, which held every piece before the fix.
