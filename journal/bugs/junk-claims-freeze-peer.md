# Junk claims all but froze a peer

**Showed.** One real peer of 800, in a job of 62,500 pieces, fell to a few pieces a second at half of its copy, on a core of its own.
The liars had signed junk once, within their quotas. `attack-800` did not end.

**Found by.** An outside test of 0790001.

**Cause.** Twice a second, under the node's one lock, gossip went over every contested piece and all its signers, for each link. A tick
then took longer than the gap to the next. The gate was worked out afresh as often while a read was refused, a dozen passes each time, and a starved peer
walked the whole order of each piece that had only junk. The advisor's survey and queue, the backstop's plan and the review after a conviction were of the same kind.

**Fix.** Work is counted, and each of those walks does [a slice at a time](../../docs/design/protocol.md#the-work-of-one-step). The gate takes one pass.
Whether a root still has an unexposed voter is a few word operations. A long tick is followed by a rest. The simulator, where a step takes no time,
fails a night in which one does too much work, and gives one drawn night in five tiny slices, so that the bounds on reads are checked with slow gates too.
The peer that first showed it is now done in 25 s, and `attack-800` [ends under every rule](../performance-history.md#300-liars-of-800-with-all-attacks-at-once), though mostly over its goal for time.

**Cost.** In a large job a forgery among junk is found later, and a gate opens later, by the ticks that a pass takes. We did not time that. A job that fits in a slice is not delayed.

**Test.** `TestAForgeryIsFoundAmongJunkWithoutALongTick`, `TestAStarvedPeerAmongJunkHasNoLongTick`, `TestTheGateOfALargeJobIsWorkedOutOverManyTicks`,
`TestAStarvedAdvisorWorksInSlicesAndComesToEveryPiece` and `TestJunkClaimsDoNotMakeAnyStepLong`: with the slice taken out of any of the seven walks, one of them failed.
`TestLongTicksLeaveHalfTheTimeToMessages` failed without the rest. The planted bugs of the gate, the level and visitors' complaints were moved to the new code.

**Left.** A start, and a checksum that matches, still go over all their pieces in one step. Neither comes again and again.
So no liar can stretch them, and no promise is broken.
