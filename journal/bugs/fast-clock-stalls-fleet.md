# A clock that is far ahead stalled a job that needs a seed

**Showed.** The vault's clock was ahead by more than `--seed-life`. Each of five peers took a new seed for old, and waited for the others' copies. No copy was wrong.

**Found by.** Reading the code, and a tester of the fixes.

**Cause.** One clock dated the seed, and others judged it. A peer had to go by the later of its own and the vault's, since the earlier would admit an old seed, and with it [a forgery](known-readers-forge-copy.md).

**Fix.** `mete fleet seed URL` dates the seed by the vault's `Date`, and ends the line with `-vault`. Peers judge such a seed by the vault's clock alone, so its error cancels out, and their own clocks do not count.
A cache repeats the `Date` of an answer that it has kept, which would make an old seed look fresh. So the answer's `Age` is added.

**Cost.** One `HEAD`. Such a seed rests on the vault's clock not being set back, and on the clocks of its mirrors agreeing with it.

**Left; no fix is possible** (`fast-clock-ages-local-seed`). A seed that is drawn with no URL is judged as before. So is that of `mete stage`, whose machine need not reach the vault.
To call it fresh if either clock does fails `TestASlowClockDoesNotMakeASeedFresh`. The two cases are one night: the seed is new by the peers' clocks, and old by the vault's.
In one the vault is right and the liars have had that time, in the other it is not, and no peer sees a difference. Other peers' clocks do not help, as a fleet may share one wrong time server.

**Test.** `TestAFastClockHoldsUpNoNightWithANewSeed` and `TestASeedThatTheVaultHasDatedGrowsOld`. `TestAFastClockHoldsUpNoNightWithASeedThatTheVaultHasNotDated` is the first one as it was, and marks what is left.
