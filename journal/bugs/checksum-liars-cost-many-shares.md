# With only a checksum, a night on which many lie costs many shares (open)

**Showed.** Among 800 real peers of which 300 lied, the worst read [10.5 shares](../performance-history.md#300-liars-of-800-with-all-attacks-at-once). `mete plan` quotes 12, and with other faults [the audits](../audit.md) reached 19.2. The aim is a small factor of a share, plus a logarithm.

**Found by.** An outside test of 0790001.

**Cause.** A sum shows that its file is wrong, but not where. So each piece needs further readers until one is honest, and the unluckiest piece needs many.

**Fix.** [Passes in one circle](../passes-in-a-circle.md) about halved it, and `mete plan` now quotes 6.9. That is still over the aim. To allow fewer readers [was tried](delays-and-liars-raise-bill.md), and leaves peers unfinished. A seal names the wrong piece, and kept that night to 1.4 shares. With other faults the audits under a seal read 3.0 to 6.6.

**Test.** `TestWithAChecksumANightWithLiarsCostsAFewSharesAndALogarithm` is expected to fail, and has the forecast for 800.
Its twin among 64 simulated peers read 6.3 shares where the aim allows 5.1, and passes now.
