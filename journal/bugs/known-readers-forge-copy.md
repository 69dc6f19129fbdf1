# Liars who chose their places forged every copy

**Showed.** 64 peers under the quorum rule, of which 24 may lie. One run showed the 20 readers of a chunk. In the next those 20 served one
changed bit, and all 44 honest peers said done with it.

**Found by.** An outside test of 0790001.

**Cause.** A quorum is far fewer votes than there are liars, so it holds only if they stand at random. The reader orders followed from the
job's name, which is public, and lasts as long as the roster and the version.

**Fix.** Such a quorum counts only under a seed from `mete fleet seed`, at a peer that began within `--seed-life` of its drawing. The peer
judges that once, by the later of its own clock and the vault's `Date`, and keeps the verdict on its disk until it is done. Under an old
seed it wants ℓ+1 vouchers, reads no piece for a quorum, and says why. With no seed a job takes ℓ+1 votes if that at most doubles the bill,
and is refused otherwise. `--trust-orders` does as before; it is part of the job's name, and jobs without it do not reuse what its quorums
settled. A finished copy serves a new seed as it stands (`node.StoredAs`). [security.md](../../docs/design/security.md#assumptions-that-matter) has
the argument, and the attacker that is left.

**Cost.** A large fleet with no hash needs a seed each night, or a flag. Fleets of about 40 to 150 with no seed read up to twice as much.
`--risk 0` costs 190 shares instead of 20 among 800, by `mete plan`. If more than f peers begin after the seed's life, the fleet waits for a
new one. Each new seed has a finished agent check its copy once more. Copies that 0790001 made are still reused.

**Test.** `TestUnderAnOldSeedAllTheLiarsTogetherSettleNothing` and `TestUnderAnOldSeedAPeerReadsNoPieceAndSaysWhy` failed with the core's
distrust taken out. `TestASlowClockDoesNotMakeASeedFresh` and `TestANewSeedAloneMakesNoNewVersion` failed on the first attempt, below. Also
`TestASeedsAgeIsJudgedOnceForANight`, `TestAReinstalledPeerFinishesUnderAnOldSeed`, `TestALargeFleetWithNoHashNeedsASeedOrTrustedOrders` and
those of `internal/job/guard_test.go`. The case "less risk" of `TestWhatIsInherited` was replaced. Its ten peers never took the risk that it
lowered, and must now keep their copy; it has 200.

**Tried.** A first attempt let the seed expire by each peer's own clock, at any moment, and then read for ℓ+1 votes. A review found that a
six-second pause across the expiry tripled the bill, that one slow clock admitted the forgery, that a fleet run by cron had no way on, and
that four new seeds pushed an agent's only data folder off its shelf. Ways that need no operator fail: private samples can be delayed until
their takers pass for crashed, and secret ranks or a joint coin repeat in a second run, which a peer with an empty disk cannot tell from
being late.
