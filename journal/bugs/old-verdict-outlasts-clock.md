# "A clock is wrong: set it" did not help

**Showed.** The vault's clock was three hours fast, so twelve peers took a new seed for old, and waited. With the clock set, they still did.

**Found by.** A tester of the fixes.

**Cause.** The verdict on a seed is kept for the night, and the warning did not say so.

**Fix.** The warning asks for a new seed as well, which keeps what is saved. The verdict stays: a peer cannot tell a clock that was set
right from one that was set back, and the second would let liars who have had time to take their places forge the copy.

**Cost.** The same command does not finish such a night, so the tester's check, which gives no new seed, still fails.

**Test.** `TestASlowClockDoesNotMakeASeedFresh` now also wants that advice, and follows it. It fails with the old words.
