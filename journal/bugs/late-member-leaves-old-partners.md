# The last member came and went between two calls of its old partners

**Found by** a model tester, on the operator's tools. dea0d410 does not have it.

**How it showed.** A seal came while 70 members started. The last one finished in a few seconds and exited, and five or six others stayed for it for ever.

**Cause.** They had it for a partner only from the old job, and call every five seconds. It knew of no old job.

**Fix.** In a fleet where not all are partners, a peer that has moved tells each partner so, by naming that partner itself in `Missed`. That partner then stays until its job is nine seconds old,
which covers the gap between calls and one call's limit. A longer job exits as soon as before.

**Left.** An old partner that is paused or cut off for the whole of the member's run still misses it. It names the member, and `--linger` bounds the wait.

**Test.** `TestTheLastMemberStaysForItsPartnersOfTheOldRoster` in internal/fleettest, which failed before.
