# An agent whose folder had moved switched `current` to nothing

**Showed.** The operator copied a running agent's folder to a new disk, and turned a link that led to it. The next release went to the old disk, and `current` on the new one was switched to a folder that was not there.

**Found by.** A tester of the agent.

**Cause.** Where `versions` leads was fixed at the start, so that no planted link is followed. Where `current` is was looked up afresh.

**Fix.** The agent notices that its folder has moved, ends the job, and takes the folder up in the new place, as at a start. The link is set in the place where the version was made.
If `versions` itself is turned, which others may be able to do, the sync fails and says so, and `current` stays.

**Cost.** A few more calls of `lstat` at each look at the folder. After a move the copy is read once, and nothing is bought.

**Tried.** Taking a turned `versions` for a move, which is one line. A user who owned the folder that root's link led into then had a running root agent write a version into a folder that was closed to that user.
And when the link was merely removed, the dataset was bought again, onto the folder's own disk.

**Left.** So an agent whose `versions` is turned takes no release until it is restarted. To follow would let whoever can turn that link choose where a root agent writes.
`TestAnAgentGoesOnWhereItsVersionsLinkIsTurnedTo` is expected to fail.

**Test.** `TestAnAgentFollowsItsFolderToAnotherPlace` and `TestAnAgentWhoseVersionsLeadElsewhereSaysSoAndKeepsItsLink`. Both fail without the fix.
