# On a disk that other data had filled, an age in --keep kept nothing

**Found by** a model tester.

**How it showed.** With 8% of the disk free, and room for 700 more versions, each switch deleted the version that had just been in use.

**Cause.** A version that was kept for its age went whenever under a tenth of the whole disk was free, whatever any sync needed.

**Fix.** That rule is gone. A version within `--keep` goes only when a write has lacked room. See [room.md](../room.md).

**Test.** `crowded.sh` in `agent-room.txtar`.
