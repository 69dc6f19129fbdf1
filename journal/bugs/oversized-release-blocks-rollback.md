# A release that was too large blocked the rollback

**Found by** a model tester.

**How it showed.** On XFS, the link to the kept version could not be made, since the unfinished release had filled the disk.

**Cause.** Nothing could take room from an unfinished version that the job at work had not taken in.

**Fix.** Such a version gives up its reserved blocks, and then its emptiest files, when a write lacks room. See [room.md](../room.md).

**Test.** `rollback.sh` in `agent-room-commands.txtar`.
