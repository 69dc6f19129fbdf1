# A parting notice to a silent member was given up

**Showed.** A member picked up and said nothing, as a paused one does. A peer with `--linger 29s` stopped calling it before its own end, in 20 runs of 20.
A member that was paused for part of that time would miss the notice.

**Found by.** A tester of [refused-notice-counts-as-given](refused-notice-counts-as-given.md), who also drafted the fix.

**Cause.** A call that ran out of time was made again in the same step. The old dial's failure came just after, and was taken for the new call's.

**Fix.** The first failure that follows a dial which was given up is passed over, unless it is a refusal.

**Cost.** None.

**Test.** `TestADialThatWasGivenUpDoesNotEndTheNextNotice` fails without the fix.
