# Holders at --max-reads kept their seats

**Found by** a model tester, on random fleets.

**How it showed.** Two capped holders stopped at 69%, and four nodes with no limit never got a seat.

**Cause.** As in [stuck-holders-keep-seats](stuck-holders-keep-seats.md).

**Fix.** The same guard, which applies at once when a read is refused for the limit. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestHoldersThatCannotReadLoseTheirSeats`, in internal/fleettest.
