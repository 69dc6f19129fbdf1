# A fleet that failed a weak sum through a stale cache fails again after the purge (open)

**Showed.** Three members with liars declared read through one stale cache, and failed the vault's MD5. After the purge, each rerun failed at once.

**Found by.** A model tester, as part of [purged-cache-still-fails-fleet](purged-cache-still-fails-fleet.md).

**Cause.** What a quorum has read alike is settled and saved, so the next run finds the same verdict on its disk.

**Left.** To [begin afresh](../beginning-afresh.md) rests on a trusted checksum for every file. Without that, convictions guard the copy, bytes cannot be held as provisional, and each rerun would cost a whole quorum's reads.
A new `--seed` helps, as the error says.

**Test.** `TestAFleetThatFailedAWeakSumFinishesOnceItsCacheIsPurged` is expected to fail. `TestABitAlwaysFlipsUntilTheVaultIsMended` shows the way on.
