# One dataset's old versions starved another of room

**Found by** a model tester.

**How it showed.** A nightly dataset failed at every try, while an hourly one of the same agent kept seven versions, four of them only for their age.

**Cause.** A sync that lacked room looked only at the versions of its own dataset.

**Fix.** It takes from every dataset on the disk, oldest version first. See [room.md](../room.md).

**Test.** `seeded.sh` in `agent-room-datasets.txtar`.
