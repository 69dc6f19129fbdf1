# With liars and no hash, a quiet night costs many shares (open)

**Showed.** 60 honest peers, β = 0.375 and no fault. The median peer read 12.1 shares. The aim is a small factor of a share, plus a
logarithm. At 3e77f07 it read 14.5, which fits the cost of mending [known-readers-forge-copy](known-readers-forge-copy.md).

**Found by.** An outside test of 0790001.

**Cause.** If all who read a chunk lie, the honest see just what they would see had the vault held the forgery. So each chunk needs r
readers with β^r at most the risk, and the logarithm multiplies the share.
[security.md](../../docs/design/security.md#why-the-quorum-rule-costs-what-it-does) has the proof. It holds for any protocol.

**Fix.** None is possible that keeps the copy exact. A checksum or a seal brings the bill down to about one share. The README says so near
its top.

**Test.** `TestWithNoHashAQuietNightCostsAFewSharesAndALogarithm` is expected to fail: 10.8 shares among 40 simulated peers, where it allows
5.1.

**Tried.** Refusing such a vault unless `--rule quorum` is given. That saves no read, and leaves a fleet that could finish without its data.
