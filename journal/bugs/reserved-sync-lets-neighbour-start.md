# A dataset began on a disk with no room, because the running one had all its blocks

**Showed.** `agent-room.txtar` failed in a run of all the tests under load. Two datasets of one agent synced together with room for one copy, and one failed once with "the disk is full" before it finished.
With 40 copies of that script on eight cores, 9 runs of 320 failed.

**Found by.** That test.

**Cause.** A sync that does not fit is tried when no other needs any room. One that had taken over its twin, or had reserved its last block, seemed to need none, although it was about to prune a version.

**Fix.** A sync that does not fit waits for every running one. One that has stalled still loses its turn.

**Cost.** A sync whose need is overestimated can wait a little longer.

**Test.** The row "the other has taken all its room" of `TestWhoGetsTheRoomOfADisk`.
