# A dataset's --prepare kept another waiting for room

**Found by** a model tester.

**How it showed.** A dataset that needed 22 MB waited with 51 MB free, for as long as the command ran, and named no dataset.

**Cause.** The claim lasted until the switch, and counted in full again once the stage had become the version.

**Fix.** A claim ends when its copy is published. A dataset with no name goes by its folder. See [room.md](../room.md).

**Test.** `preparing.sh` in `agent-room-datasets.txtar`.
