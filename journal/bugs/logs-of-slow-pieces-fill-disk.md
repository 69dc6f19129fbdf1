# On a starved machine, the logs of unfinished pieces filled a tight disk (open)

**Showed.** `shared.sh` of `agent-room.txtar` syncs 2 MB to a disk with 3.1 MB free. With 40 copies of it on eight cores, 3 runs of 320 found the disk full, and two of those had not recovered after a minute.

**Found by.** A developer, while repeating that script for [another bug](reserved-sync-lets-neighbour-start.md).

**Cause.** In two later runs, under a heavier load still, the state folder's `parts` and `jottings` held 1 to 1.1 MB beside the reserved copy. Slow reads are logged there so that a power cut costs little, and nothing gives that room back while the sync is unfinished.

**Open.** No fix was tried. The estimate of a sync's need leaves these logs out.

**Test.** There is none, since it has shown only under that load.
