# An outage at the start was taken for a denial, if the keys came from a role

**Showed.** MinIO, which was also the STS, was down for 15 s as the peers started. Each `get` exited with 1.

**Found by.** A tester of the vault's clients.

**Cause.** Any first failure to get keys counted as having none.

**Fix.** An STS that is not reached, fails or throttles is waited for.

**Cost.** So is one whose address is wrong, with a warning each time.

**Test.** `TestARoleThatCannotBeHadYetIsWaitedFor`, which fails without the fix.

**Kin.** So it was if the endpoint that gives a container its keys answered 503 or 429, or was not up yet. That is waited for too, at the same cost. `TestAContainersKeysThatCannotBeHadYetAreWaitedFor` fails without it.

That fix missed an answer that is cut short, or is said to be JSON and is not (found by a tester of the fix). The SDK keeps no status of those, so all are waited for. `TestAContainersKeysAreWaitedForThoughTheAnswerIsCutShort` fails without it.
