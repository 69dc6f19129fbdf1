# A restart forgot whom a peer stayed for, and whom it had excused

**Found by** a model that compared the tests of 991d55c with today's, and a model tester that read the code for roster changes.

**How it showed.** A restarted server gave 30 s to a member that it had been refilling, where 991d55c gave ten minutes. A member that had polled since
its farewell was left after ten minutes, on the word of peers that had seen it finish earlier. A peer that restarted after a roster change waited for ever
for members that had left. And removing a dead member from the roster freed nobody.

**Cause.** Of all that a peer knew of its partners, only their farewells were recorded.

**Fix.** `leave/records.go` records needs and debts. A need is struck once the partner is no longer awaited, at doubling gaps so that a liar cannot fill
the journal. A poll after a farewell outweighs witnesses, and refusals from before a farewell do not count. `step.Dismissed` ends the wait for a removed member.

**Cost.** Up to two small records for each partner in an ordinary run. A member that loses its copy, polls and then dies holds the partners that it polled,
as one that never finished does.

**Tests.** internal/protocol/needs_test.go; `TestARestartAfterANewRosterWaitsForNobodyWhoHadLeft` and `TestRemovingADeadMemberFreesThoseWhoStayForIt` in internal/fleettest.
