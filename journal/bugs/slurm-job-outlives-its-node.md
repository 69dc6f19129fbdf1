# A Slurm job held its nodes after one task was killed, or one node died

**Showed.** Under Slurm 22.05, one node's whole task was killed, or the node was. The job neither ran its command nor failed.

**Found by.** A tester of [the mend for slow nodes](slurm-strands-slow-node.md), which brought the first case. 0790001 has the second.

**Cause.** A killed task cannot write that it has ended, so its watcher waited for good. After a node's death the steps went on, and the next one waited for that node.

**Fix.** A peer holds a lock on its events, which the kernel drops however it ends, and the watcher looks at that. Slurm ends a staging step when one of its nodes dies, and a step that cannot start in five minutes fails.

**Cost.** When a node dies, the others no longer finish their copies first. What they saved is kept.

**Test.** `TestASlurmJobEndsWhenATaskIsKilled`, under stand-ins for Slurm's commands; both cases hang with the old script. Under real Slurm both jobs now failed within 5 s of their start.
The limit of five minutes was not seen to run out there.
