# Leaving out a seal had an unchanged bucket read again

**Found by** a model tester, on sources. Release dea0d410 does not have it.

**How it showed.** On an S3 store outside AWS, a peer synced under a `--seal` that was made with `--from`. The next sync, with no
seal, bought all 600 chunks again.

**Cause.** A sync under `--seal` asks the store for no [times of writing](../time-of-writing.md), so its record had none. The
mtimes stood in, and those were the publisher's own.

**Fix.** The seal had the times already, for the next seal's use. A peer now reads them with the seal's listing, and records them.

**Cost.** Each peer reads four more bytes of such a seal for each file. A seal of dea0d410 has no times, so leaving that out still costs a copy.

**Test.** `TestLeavingOutASealOfABucketCostsNoReads` in internal/fleettest, which also overwrites the object behind the seal's back.
