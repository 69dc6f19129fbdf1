# Each roster change dropped most of those who stayed for an absent member

**Found by** a model tester, on nodes that come and go.

**How it showed.** Of 32 that stayed, 11, 5, 4, 1 and then none did.

**Cause.** Partners were drawn anew, and an old one was kept only if it was also a new one.

**Fix.** An unfinished partner stays one. It answers such callers as guests, and does not wait for them, or one liar could hold a whole fleet. `Debts` replaces `Excuse` and `Unfinished`. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestThoseWhoStayForAnAbsentMemberDoSoUnderANewRoster`, in internal/fleettest.
