# Two processes each took half of the room for one copy

**Found by** an audit of the known limits.

**How it showed.** Both failed with "the disk is full", for good.

**Cause.** Each reserved its files one by one, and separate processes share no account.

**Fix.** On a tight disk a job takes the blocks for all its remaining files in one call, or none of them. See [room.md](../room.md).

**Left.** Trees of small files, inodes and quotas can still jam. `TestOneOfTwoCopiesFinishesUnderAQuotaWithRoomForOne` is expected to fail.

**Test.** `TestOneOfTwoCopiesFinishesOnADiskWithRoomForOne`.
