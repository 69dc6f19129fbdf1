# An agent with two datasets called an empty disk full

**Found by** a model tester.

**How it showed.** Each try at a disk image failed with "this sync needs 210 MB more", although the image took 8 MiB.

**Cause.** `checkRoom` made up an ENOSPC from an estimate that counted holes.

**Fix.** `checkRoom` is gone, and the one estimate leaves out holes. See [room.md](../room.md).

**Test.** `sizes.sh` in `agent-room-datasets.txtar`.
