# A clock that is far ahead stalls a job that needs a seed (open)

**Showed.** The vault's clock was ahead by more than `--seed-life`. Each of five peers took a new seed for old, and waited for the others' copies. No copy was wrong.

**Found by.** Reading the code, and a tester of the fixes.

**Cause.** A peer judges a seed by the later of its own clock and the vault's.

**Fix.** None. A peer cannot tell a fast vault from its own slow clock, or the reverse. To believe the earlier would admit an old seed, and with it [a forgery](known-readers-forge-copy.md).
It warns with both clocks, and names the ways out.

**Tried.** To call a seed fresh if either clock does. That passes the test below, and fails `TestASlowClockDoesNotMakeASeedFresh`. No rule can pass both, since they are one night:
the seed is new by the peers' clocks, and old by the vault's. In one the vault is right and the liars have had that time, in the other it is not, and no peer sees a difference.
Other peers' clocks do not help, as a fleet may share one wrong time server. What is safe in both is to read for ℓ+1 votes, and that [multiplies the bill](known-readers-forge-copy.md) whenever a seed is forgotten.

**Not built.** Having `mete fleet seed` date its line by the vault, which it does not contact.

**Test.** `TestAFastClockHoldsUpNoNightWithANewSeed` is expected to fail.
