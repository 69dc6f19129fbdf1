# After a rekey, a follower that had been away left the only job that it could finish

**Found by** a model tester, on the core. No release has it.

**How it showed.** With liars declared and no seal, the members had left and one was rekeyed. A paused follower came back beside a finished one, moved to the new roster's job, and waited for ever.

**Cause.** [The fix for retired keys](retired-key-forges-copy.md). It asked its neighbour for that key's old claims, refused them, and took the refusal as a reason to move.
One that was cut off for a minute moved after any edit, since it [could not reach its fleet](follower-keeps-old-roster.md).

**Fix.** An unfinished node asks for nothing that a retired key has signed. A follower no longer moves because of a refusal.
Nor does it for being alone, unless it has met another job, or no more than f of its members remain. Otherwise one of those will show it the new job.

That was too little, as a model tester showed (follower-never-calls-new-member): the old members may have left while a new one lingers.
So a follower that is alone also calls the members that only the new roster has, and moves if one answers.

**Left.** With no hash, the signatures that remain may be too few. The follower then waits for members, [as a new one does](new-roster-strands-last-followers.md).
A model tester saw that in 3 runs of 6, after one rekey among four members (rekey-strands-hashless-follower). dea0d410 finishes, since it believes the retired key.
A finished follower collected only ℓ+1 done messages. It now collects one more, and keeps its links for that up to 30 s, if k − f members can provide it.
`TestAFollowerThatWasAwayFinishesWithNoHashWhicheverKeyIsRetired` failed in 2 runs of 5 before, and in none of 15 after.
Two rekeys can still leave too few, and so can one in a fleet of 2f+1. That is a limit: with f members down only f+1 sign at all, so no longer wait could promise a spare signature. Where at most ℓ old keys remain, no program could tell the copy from a forgery.
`TestAFollowerThatWasAwayFinishesWithNoHashThoughKeysHaveBeenRetired` shows that case, and is expected to fail.

**Test.** `TestAFollowerThatWasAwayFinishesThoughTheRosterHasChanged` and `TestAFollowerThatWasAwayFindsAMemberThatOnlyTheNewRosterHas` in internal/fleettest, which failed before.
