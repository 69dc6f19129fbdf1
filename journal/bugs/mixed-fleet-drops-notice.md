# Earlier builds of `mete/7` hung up on a notice

**Showed.** One peer of 48 had been upgraded, and left early by `--linger`. The rest ran 2548947, and 38 of them never exited.

**Found by.** A tester of [stopped-peer-holds-fleet](stopped-peer-holds-fleet.md).

**Cause.** That fix sent a farewell ahead of the `Roll`, and let a `Roll` name 1,024 members. The earlier build hangs up on both, and the protocol's version had not changed.

**Fix.** Every call brings the caller's farewell. If the host hangs up, the call is made again at once without it, and names 128 members at most. A call that brings no farewell gets an answer as short.

**Cost.** A farewell in each call of the roll, and two calls for one to a member of the earlier build.

**Not built.** A new version. It is part of every job's name, so the same half-upgraded fleet would fall into two, each of which counts the other as crashed and pays for it.
Nor was the `Roll` put first: a busy host of the earlier build hangs up on the farewell before it has looked at that.

**Test.** `TestAMemberThatHangsUpOnAFarewellIsCalledAgainWithout`, and `TestARollNamesNoMoreThanItsHearerTakes`.
