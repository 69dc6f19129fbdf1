# One liar could have a changing tree listed twice in each `--settle`

**Showed.** A nudged agent listed the tree twelve times as often as its neighbour, where three is promised.

**Found by.** An outside test of 0790001.

**Cause.** A `Started` nudge could not cut two waits running. But the wait after a cut is short anyway, so a liar could cut every long one.

**Fix.** After a cut, no other is allowed for one whole wait.

**Cost.** A liar can use up the one cut, which is no worse than its silence.

**Test.** `TestFalseStartsAtMostTripleTheListingsOfAChangingTree` plays four hours on a fake clock. The old rule gives 929 listings for 34.

**Tried.** Allowing the next cut when the wait that was cut would have ended. That still gave 118.
