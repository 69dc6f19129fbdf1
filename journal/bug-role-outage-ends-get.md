# An outage at the start was taken for a denial, if the keys came from a role

**Showed.** MinIO, which was also the STS, was down for 15 s as the peers started. Each `get` exited with 1.

**Found by.** A tester of the vault's clients.

**Cause.** Any first failure to get keys counted as having none.

**Fix.** An STS that is not reached, fails or throttles is waited for.

**Cost.** So is one whose address is wrong, with a warning each time.

**Test.** `TestARoleThatCannotBeHadYetIsWaitedFor`, which fails without the fix.
