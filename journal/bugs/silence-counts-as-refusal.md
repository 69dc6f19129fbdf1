# The time for which a member was cut off counted as time in which its port refused

**Showed.** A reinstalled member started 10 s late, was cut off for ten minutes, and was then restarted. The other five left 7 s into that restart, and it waited for good at 17%.

**Found by.** A tester of the promises.

**Cause.** A member's absence was the time from its first refusal to its last, whatever lay between.

**Fix.** Only the time between two refusals in a row is added up, and no more than 34 s for each, so neither a call that hung nor this peer's own pause counts.
Silence does not clear the sum, or a lossy link could put an exit off for ever.

**Cost.** Over a link that loses calls, the ten minutes take longer.

**Test.** `TestSilenceBetweenTwoRefusalsIsNoAbsence`, which fails without the fix.
