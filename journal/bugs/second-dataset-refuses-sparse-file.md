# A second dataset made an agent refuse a sparse file

**Found by** a model tester.

**How it showed.** A file of 150 MB with 1 MB of data failed on a disk of 100 MB that was 92% free, and an old version was deleted for it.

**Cause.** `checkRoom` made up an ENOSPC from an estimate that counted holes.

**Fix.** `checkRoom` is gone, and the one estimate leaves out holes. See [room.md](../room.md).

**Test.** `sizes.sh` in `agent-room-datasets.txtar`.
