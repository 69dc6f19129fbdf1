# A disk just under a tenth free lost every kept version at once

**Found by** a model tester.

**How it showed.** One more release deleted all seven versions of 1,100 files, although deleting the oldest would have given the tenth back.

**Cause.** At a switch a large version is only renamed, and is deleted later. The pruning looked at the free room after each such rename, and found it as low as before.

**Fix.** The rule of a tenth is gone. Where a sync lacks room, one version is deleted in full, and the sync is tried again. See [room.md](../room.md).

**Test.** `crowded.sh` in `agent-room.txtar`, and `seeded.sh` in `agent-room-datasets.txtar`.
