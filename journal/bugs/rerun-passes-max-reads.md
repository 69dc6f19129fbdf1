# Reruns of a finished job passed --max-reads

**Showed.** A sealed tree on nginx took 12 chunks under `--max-reads 12`. The same command was run five times more, and the vault billed 17. 0790001 billed 12.

**Found by.** A tester of the fix for [idle-seal-checks-fill-ceiling](idle-seal-checks-fill-ceiling.md).

**Cause.** A seal's ETag may be only its mtime and size, so each run reads the trailer to see [whether it is new](new-seal-goes-unread.md). After `done` that read was in no count.

**Fix.** Such a check is in the count of the finished night, and so is one of a damaged seal. It goes to the node, or to a tab that names that job, so it is
never held against another. At the ceiling an idle agent neither reads nor guesses: it says that it cannot tell, and how to go on. A new listing, a new ETag
of the seal or a new seed or roster begins a new count, as before. No read is taken off a count any more, so those of an agent that [waits for a seal](seal-wait-spends-ceiling.md) count too.

**Cost.** An idle agent uses
up to 24 reads a day, until it has spent half of its room. Then it misses a release that keeps every mtime and size, and warns of that. `--trust-mtime` has them go by the trailer that they have.

**Tried.** Not reading the trailer was 0790001's way, and says done with old data. One tab for all nights stopped an idle peer for good.
The first form of this fix let idle checks use all the room, and held a new roster to it, as a tester found (idle-checks-block-new-roster).
Nothing unbilled tells a rerun from a night that kept every mtime and size.

**Left.** The fix also refused a rerun with no read to spare. That was [rerun-at-ceiling-fails](rerun-at-ceiling-fails.md), which is worse, and so that part is undone; its entry shows that no program avoids both.
So each run that begins at the ceiling pays for the seal's footer, and an agent for one at each look before its job starts. No data is read, and `--trust-mtime` spares the trailer too.

**Test.** `TestRerunsOfAFinishedJobDoNotPassTheCeiling` is expected to fail without that flag. `TestAnIdleAgentKeepsToItsCeilingAndTakesTheNextRelease` fails without the fix.
`TestAFinishedJobAtItsCeilingHoldsUpNoOther` has each way on, and `TestAnIdleAgentsChecksLeaveItRoomToStartAgain` the half.

**Closed.** No ceiling can cover these checks, so after `done` they are in no count: `--max-reads` covers all that a job reads until then. A rerun costs one footer, or nothing under `--seal FILE`; see [manifest.md](../manifest.md).
`TestARerunAtTheCeilingOnlyChecksTheSealsFooter` and `TestRerunsUnderALocalSealCostNothing` replace the tests above.
