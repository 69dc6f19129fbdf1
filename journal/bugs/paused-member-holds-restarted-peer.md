# A member that slept through a new roster had another stay ten minutes

**Found by** a model tester, on the operator's tools.

**How it showed.** A finished member was paused while the fleet moved to a new roster, finished and left. One peer, which had been restarted, stayed for it, and then ten minutes more.

**Cause.** The sleeper found the others down without their having heard it finish, and so asked that peer to stay for them. But they had excused it, and left by the rule.

**Fix.** A peer asks nobody to stay for a member that it has excused itself, and has not heard from.

**Test.** `TestNobodyIsAskedToStayForAMemberThatIsExcused` in internal/protocol/leave, which failed before.
