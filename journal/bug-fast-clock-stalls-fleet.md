# A clock that is far ahead stalls a job that needs a seed (open)

**Showed.** The vault's clock was ahead by more than `--seed-life`. Each of five peers took a new seed for old, and waited for the others' copies. No copy was wrong.

**Found by.** Reading the code, and a tester of the fixes.

**Cause.** A peer judges a seed by the later of its own clock and the vault's.

**Fix.** None. A peer cannot tell a fast vault from its own slow clock, or the reverse. To believe the earlier would admit an old seed, and with it [a forgery](bug-known-readers-forge-copy.md).
It warns with both clocks, and names the ways out.

**Not built.** Having `mete fleet seed` date its line by the vault, which it does not contact.

**Test.** `TestAFastClockHoldsUpNoNightWithANewSeed` is expected to fail.
