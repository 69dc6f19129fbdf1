# With only a checksum, a night on which many lie costs many shares (open)

**Showed.** Among 800 real peers of which 300 lied, the worst read [10.5 shares](../docs/performance.md#300-liars-of-800-with-all-attacks-at-once). `mete plan` quotes 12. The aim is a small factor of a share, plus a logarithm.

**Found by.** An outside test of 0790001.

**Cause.** A sum shows that its file is wrong, but not where. So each piece needs further readers until one is honest, and the unluckiest piece needs many.

**Fix.** None was tried. A seal names the wrong piece, and keeps such a night near one share.

**Test.** `TestWithAChecksumANightWithLiarsCostsAFewSharesAndALogarithm` is expected to fail. It goes by the forecast for 800, since simulated fleets of 40 to 100 stayed within the aim, at up to 5.1 shares.
