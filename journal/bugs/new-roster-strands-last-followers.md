# A new roster stranded followers beside a finished one

**Found by** a model tester, on the core under faults. Fleet 520053 had shown it on dea0d410.

**How it showed.** With liars declared and no seal, the members had left and a key was replaced. A follower started with the new roster. The finished one moved to its job, and
neither the newcomer nor one that had been fetching could finish.

**Cause.** Claims and done messages are signed for one job, and no member had signed any for the new one.

**Fix, in part.** Where claims are signed, a follower's `get` no longer moves for another follower's sake. So the one that was fetching finishes.

With no hash, the last member used to move for a new member's sake, to a job that too few were left to sign, and so stranded the follower that was fetching from it.
A finished node now stays in its job while followers are fetching, unless enough members answer to finish the next. Lying followers can hold it there for an hour, in a fleet that could not have finished anyway.

**Limit.** The newcomer still waits until members run, and so do agents, which move by the clock. It has never seen the old roster, so it cannot check the old signatures,
and to it the finished follower is just what a liar would be. With a trusted hash it could take the bytes provisionally, but any follower could then spoil each try. Any number of followers may lie, so nothing would bound the tries. That was not built, and the entry has moved to the limits.

A model tester found two more ways into such a job once the members have left (removed-seal-strands-last-follower). The seal is removed, with liars declared.
Or a late seal names a hidden file, which no follower has or may read. dea0d410 has both. The first has a marked test, `TestAFinishedFollowerServesALateOneAfterTheSealIsRemoved`.

**Looked at again.** A done message [for the data and not the job](../evidence-and-jobs.md) would not be enough. The likeliest mend lets the late follower join the *old* job: a finished follower gives it that job's terms, and it believes them
once more than ℓ keys of its own roster have signed done messages for the job that those terms and its own listing name. That needs a new message, and a node that runs a job under a roster which it has never had. It was not built.

**Test.** `TestFollowersKeepTheJobThatTheMembersHaveEndorsed` in internal/fleettest failed before. `TestFinishedFollowersServeALateOneUnderANewRoster` is expected to fail.
