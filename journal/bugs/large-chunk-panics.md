# With chunks of 8 MiB, every peer panicked at its first spot check

**Showed.** Four peers of four died with `store: record too large`.

**Found by.** An outside test of 0790001.

**Cause.** A spot check is one record in the journal, and a record could have 8 MiB.

**Fix.** A record may be as large as any chunk. Jobs whose spot checks would not fit in memory are
[refused](large-pieces-pass-memory.md).

**Cost.** 0790001 passes over such a record, and would pay for that chunk again.

**Test.** `TestASpotCheckOfALargeChunkIsKept` panics with the old limit.
