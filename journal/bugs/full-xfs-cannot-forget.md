# `--forget` and rollbacks failed on a full XFS disk

**Showed.** They could not create the probe, and the forget deleted every catalog for nothing.

**Found by.** A model tester.

**Cause.** XFS creates a file only if it has room for a chunk of inodes and for splits of its trees, which is far more than the reserve was.

**Fix.** On XFS the reserve has 512 more blocks, and catalogs under 256 blocks in all are kept. A rollback makes the reserve again, at half the size if need be, since a log would otherwise take that room before the forget.

**Test.** `TestADiskThatNeedsRoomToCreateAFileStopsNoForget`.
