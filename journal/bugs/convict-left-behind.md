# The fleet left without an honest peer that it had convicted

**Showed.** Under the checksum rule, one bit flipped in one peer's read. It signed that, and the other nine convicted it, finished and left. It waited for good.

**Found by.** A tester of the core.

**Cause.** Nobody waited for a convict, though its polls are served, and would have let it finish.

**Fix.** [The roll call](../roll-call.md) calls convicts too. One that answers that it is unfinished is waited for. One that does not answer is [given ten minutes](silent-convict-left-behind.md), unless it has asked for something.

**Cost.** A convicted liar can keep the fleet from exiting, as one that was never caught could already. The convict gets no farewells, so it stays after `done`
until the next run takes over. The conviction itself stands.

**Test.** `TestAConvictIsServedUntilItHasFinished`, which fails if convicts are not called. The first case then ended with ten copies of ten.
