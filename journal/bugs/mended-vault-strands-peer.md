# After a failed checksum, the next run left a late peer behind

**Showed.** A run failed behind a bad cache, which was then mended. In the next run one peer was 16 s late. It found the fleet gone, and blamed the sound checksum.

**Found by.** An outside test of 0790001.

**Cause.** A peer that blames the checksum signs a farewell too, and the second run counted those.

**Fix.** [The roll call](../roll-call.md).

**Cost.** See there.

**Test.** `TestAMendedVaultServesAPeerThatIsLate`, which fails on 0790001.
