# A jam between one agent's datasets never cleared

**Found by** an audit of the known limits.

**How it showed.** Two datasets had saved more than the disk could finish, or nodes had put them in different orders.

**Cause.** A sync kept its turn, its reserved blocks and its saved files, whatever another needed.

**Fix.** A stalled sync loses its turn and then its reserved blocks. As the last resort, a sync that cannot finish gives up saved files to one that then can. See [room.md](../room.md).

**Test.** `jam.sh` in `agent-room-datasets.txtar`, and `TestWhoGetsTheRoomOfADisk`.
