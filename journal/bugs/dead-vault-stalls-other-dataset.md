# A dataset waited for room while another's vault was down

**Found by** a model tester.

**How it showed.** It waited for the whole outage, and deleted none of its three old versions.

**Cause.** A claim kept its room whether or not its sync was getting anywhere.

**Fix.** A sync that saves nothing for 30 seconds loses its turn. If it comes back to life while the other still runs, it stops and waits. See [room.md](../room.md).

**Test.** `TestWhoGetsTheRoomOfADisk`.
