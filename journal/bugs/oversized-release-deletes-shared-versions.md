# A release that could never fit deleted versions that shared their files

**Found by** a model tester.

**How it showed.** A release of 110 MB for a disk of 100 MB deleted five of seven versions, which freed under 2 MB.

**Cause.** The bound on what could be freed counted a file in full under each of its names.

**Fix.** A linked file counts only if all its names would go, and a clone of the file in use counts for nothing. See [room.md](../room.md).

**Test.** `linked.sh` in `agent-room-datasets.txtar`.
