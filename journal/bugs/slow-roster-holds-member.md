# A finished `get` whose new roster came a minute late never exited

**Found by** a model tester, on the core under faults. dea0d410 does not have it.

**How it showed.** The others finished the new roster's job, and left. It then moved, and stayed for two members that it had never seen finish.

**Cause.** An excused member had 30 s to answer. But this one was running, on the old job, and was staying for those very members.

**Fix.** An excused member that answers on another job has ten minutes. It cannot have longer, since it may have gone on to other data, where it waits in turn.

**Cost.** A member that does go on to other data, before a new roster or seal comes, holds its partners for those minutes.

**A second fix.** If the roster came only once the others had left, the member waited without end. But until they leave they keep calling it about the new job. They now add the farewells of its partners to those calls,
and it keeps each member's last list (leave/ahead.go). Once it is on that job it checks them, and they count as hearsay. No message changed. A restart in between loses the lists, and the member is then like any that starts after its fleet has left.

**Test.** `TestAFinishedMemberThatGetsTheNewRosterLateStillExits` in internal/fleettest, which failed before. Its twin with a delay of twelve minutes failed before the second fix.
