# A --prepare that ran out of room rejected a sound release

**Found by** a model tester.

**How it showed.** The node stayed behind with four old versions that it could have deleted.

**Cause.** Every exit code was taken for a verdict on the data.

**Fix.** The agent watches the free room while `--prepare` or the hook runs. A failure on a disk that was full makes room, and the command runs again. See [room.md](../room.md).

**Test.** `command.sh` in `agent-room-commands.txtar`.
