# A vault whose clock was slow was refused behind a sound proxy

**Showed.** Traffic Server stood before an nginx whose clock was 10 s slow. `get` exited with 1, as the tree was "listed by a cache".

**Found by.** A tester of [reverse-cache-mixes-tree](reverse-cache-mixes-tree.md), whose check of `Age` caused it.

**Cause.** HTTP has a cache reckon `Age` from the vault's `Date`, so even an answer that it only passed on had `Age: 10`.

**Fix.** A listing that seems old is asked for five times, a second apart. If `Date` is that far behind and moves on each time, while `Age` stands still, that much is put down to the clock.
The allowance falls again with the first younger answer.

**Cost.** Four more listings of one folder, and 4.4 s, once for each source, and only behind such a clock.

**Test.** `TestASlowClockIsToldFromACache` and `TestAClockThatHasBeenSetExcusesNoAge`, which fail without the fix.

**Rejected.** Going by a later `Date` alone. nginx dates anew what it passes on or has kept, and leaves the `Age`.
So a slow clock is still refused behind a cache and then nginx, or if the peer's clock is as slow. The error names the clock.
