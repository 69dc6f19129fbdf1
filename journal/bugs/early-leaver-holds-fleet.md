# A peer that left by its `--linger` kept the others from exiting

**Showed.** One peer of six had `--linger 5s`, and left before the last was done. The other five were still running 700 s later.

**Found by.** A tester of the core, in the first version of [the roll call](../roll-call.md). 0790001 exited in 7 s.

**Cause.** Against replayed farewells, a peer that had work to do gave up on no member that it had not spoken to.

**Fix.** A member's neighbours hear from it that it has finished, and name it when they give their word. A peer that saw that itself, or is told so by more members than
can lie, gives the member up once its port has refused for ten minutes. Where peers may lie, its neighbours can be too few, so in the last 30 s of its `--linger`
it calls each member once, to give notice.

**Cost.** Those ten minutes, in which a node that is being reinstalled can come back. A list in `Roll`, and where peers may lie a call from each lingering peer to every other.
Other ways to leave early still held the fleet: see [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Tried.** The neighbours' word alone. The tester then held 55 Byzantine peers of 64 with one early leaver.

**Test.** `TestAMemberThatLeftEarlyHoldsNobodyForGood`, which fails if nobody counts as seen, `TestAPeerThatLeavesEarlyGivesNotice`, and `TestLiarsCannotSayThatALateMemberHasLeft`. In the first case all five now exited, 609 s after the last `done`, and so did all 64 in the second.
