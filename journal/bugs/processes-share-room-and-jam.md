# Two processes each took half of the room for one copy

**Found by** an audit of the known limits.

**How it showed.** Both failed with "the disk is full", for good.

**Cause.** Each reserved its files one by one, and separate processes share no account.

**Fix.** On a tight disk a job takes the blocks for all its remaining files in one call, or none of them. See [room.md](../room.md).

It also enters the inodes that it needs in an account on the disk, and a job with no pledge keeps clear of the jobs in that account.

**Left.** A user's or group's quota does not show in the free room, so no job takes a pledge. To take one always would reserve a whole copy in every sync, which tmpfs pays for by clearing memory.
`quotactl` could say when one is needed, but no disk with a quota could be mounted to try that. A disk that reserves no blocks can jam too. `TestOneOfTwoCopiesFinishesUnderAQuotaWithRoomForOne` is expected to fail.

**Tests.** `TestOneOfTwoCopiesFinishesOnADiskWithRoomForOne`, `TestAnAccountAddsUpTheEntriesOfOtherProcesses` and `get-room-processes.txtar`.
