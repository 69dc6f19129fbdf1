# Two datasets shared out the last inodes

**Found by** a model tester.

**How it showed.** Both failed at every try, with 88% of the blocks free.

**Cause.** Claims and free room were counted in bytes alone.

**Fix.** Every amount of room is a `disk.Space`, of bytes and inodes. See [room.md](../room.md).

**Test.** `TestWhoGetsTheRoomOfADisk`, and `seeded.sh` in `agent-room-datasets.txtar`.
