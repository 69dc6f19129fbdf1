# A restarted agent was not ready until its next switch

**Showed.** After a restart during a roll-out, after a rejection or outside its hours, `/ready` answered 503 with an intact copy in place.

**Found by.** A model tester.

**Cause.** Readiness came only from the event `switched`.

**Fix.** The caretaker reads the version in use back, and says that the agent is ready if that is intact.

**Test.** `TestTheVersionInUseIsRepairedAndStaysHeldWhicheverJobRuns` and `TestANodeIsNotReadyWhileItsVersionCannotBeRepaired`.
