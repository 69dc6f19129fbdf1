# A dataset whose vault was away at the start gave up no version

**Found by** a model tester.

**How it showed.** After a restart, one dataset failed on a full disk while another kept five old versions.

**Cause.** Only a job opened a dataset's shelf, and none begins while its vault is away.

**Fix.** The agent opens the shelf when it starts, as if a job on the latest version had stopped. See [room.md](../room.md).

**Test.** `idle.sh` in `agent-room-datasets.txtar`.
