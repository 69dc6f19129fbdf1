# The backstop's limit grew when it should not, and not when it should

**Showed.** A peer whose dials all failed at once rested for 128 s between circles after a minute or two, and twice as long each time.
Once dials worked, it would give each silent liar as long. But where every visit connected and ran out of time, the limit grew only after a whole
circle, one visit at a time: 53 minutes among 800.

**Found by.** The trace of [a straggler](straggler-crawls-among-liars.md). The README had the second half under "Limits".

**Cause.** The limit was also the rest, and changed only at the end of a circle.

**Fix.** A circle that reached fewer than k-f peers, with no visit out of time, leaves the limit alone, and is followed by a rest of at most 30 s.
And 32 visits in a row that connect, gain nothing and run out of time double the limit at once. The circle is shuffled in secret, so liars seldom make such a row.

**Cost.** A peer that most of the fleet refuses dials every member twice a minute, as the roll call does.

**Test.** `TestDialsThatFailAtOnceStretchNeitherTheRestNorTheLimit` and `TestTheLimitGrowsWithinACircleIfEveryVisitRunsOutOfTime`. Both fail without the fix.

**Left.** Liars that end their visits at once break the row. If all honest visits need longer, the limit then still doubles only once in a circle.
That costs only time, and speed under attack is not promised.
