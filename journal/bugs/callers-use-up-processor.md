# Members that called again at once could use up a starved peer's processor

**Showed.** A late peer shared one core with a spinning process, and needed 8 s for 100 MB. With 300 members that called, hung up and called again, it had 88% after 143 s.

**Found by.** A sweep of the simulator in [the work that did not land](../unlanded-work.md), where four such nights never ended. The figures here are of real processes, one run each.

**Cause.** The door bounded how many handshakes run at once, but not how many run in a second.

**Fix.** Each member has six calls, and one more every four seconds, that are answered at once. Every other call waits its turn at 50 a second, after the first 128. That peer now takes 47 s.
The first mend held a member to its own pace alone. Here it may also wait at the common one, so a sound fleet that visits often is not slowed, and no test of the door had to change.

**Cost.** In a flood, a member's further calls wait for up to a turn of each liar and 128 more: nine seconds with 300. Taking a connection and checking its knock are still not paced.

**Test.** `TestCallersCannotUseUpAStarvedProcessor` had 184 calls answered in 0.15 s before the fix. `TestAMemberIsAnsweredWhileOthersUseUpTheCommonPace` and
`TestOnlyItsOwnCallsUseUpAMembersPace` hold the other side. The simulator has no door.
