# With no roster, the members read the last pieces one after another

**Showed.** After a partition, 24 live nodes for 36 slots took three minutes for their last 280 kB. Every 20 s two of them read a few pieces, and the rest read nothing.

**Found by.** The outside check of the promises, with seed 572900085.

**Cause.** The partition had used up the members' credit, so they could read only by the halving rule, after three lean periods. A period was lean if its gain was under an eighth of the best.
But the best counted only the bytes that had crossed a link, and the gain counted whole pieces. With deltas or compressed pieces the best was 3 to 30 times too low.
So the picks of the first member to reach its third period passed for the job's full pace, and set all the others back by two periods. Each such turn gained something, so this was no hang.

**Fix.** Like is compared with like. A period is not lean if it has an eighth of the best by either count. Where no piece is compressed, nothing changes. [The runs](../traces.md#the-last-pieces-of-a-fleet-with-no-roster) took at most 51 s in place of 173.

**Test.** `TestATrickleOfDeltasDoesNotPutOffReading`.
