# A reinstalled node that was refilled from part of the fleet never exited

**Showed.** `get` was run again on a reinstalled node and on three of the five others. Those three left after ten minutes. The fourth stayed
for good, though every port refused it.

**Found by.** A tester of [the roll call](../roll-call.md). 0790001 exited in 4 s.

**Cause.** A peer that had work gives up no member on its farewell alone, so its way out is that most of the fleet is gone. But a member
that had given its word was never called again, and so never counted as gone.

**Fix.** A peer that has been ready for 10.5 minutes tries those members' ports too, and hangs up if they answer.

**Cost.** Such a peer exits after about 11 minutes. One that is held for longer makes a connection to every member every 30 s; a night that
ends sooner makes none. A member that finished on another night, and comes after most of the fleet has left, no longer finds this peer there
by accident.

**Test.** `TestMembersThatLeaveAfterTheirWordCountAsGone`, which fails without the fix. In the first case the fourth now exited after 660 s.
2,000 new simulated nights passed.

**Tests that were replaced.** The three that use `leavesWithin` had every port refuse, also those of members that had given their word,
which no peer then looked at. So `TestLiarsCannotSayThatALateMemberHasLeft` wanted a peer to stay though all the others refuse, which is
this bug, and the other two could have passed for the wrong reason. Those members now stay running. What the tests demand, and their times,
are the same.

**Tried.** Counting those members as gone at once. A tester of this fix showed that the last server then left a reinstalled peer that was
down for 40 s, or cut off, at 79% and 17%. That is worse than this bug. They now count only once every member that is awaited has refused
for ten minutes, which was the tester's mend. `TestTheLastServerStaysForAMemberThatIsSilentOrRestarting` fails without it.
