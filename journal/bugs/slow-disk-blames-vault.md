# A slow disk was reported as a slow vault

**Showed.** While one sync took 40 s, a peer read nothing and said "the vault is slow to answer".

**Found by.** The outside checks.

**Cause.** Reads wait while a sync lags, so that a power cut costs few of them. The core knows only that a read has begun and has not ended.

**Fix.** The node counts the reads that wait for the disk at any point: for room, for a sync, or to write their piece. If all do, the `waiting` event and
the status name the disk. Only the message changes. To tell the core instead would add an input that the simulator has no use for.

**Left.** If the disk recovers and the vault stalls before any piece arrives, the status changes but no second event is sent. Failed reads are still logged.

**Test.** `TestASlowDiskIsNotBlamedOnTheVault`.
