# One node that stalled for a minute hung a Slurm job

**Showed.** Under real Slurm, three nodes of four finished and left after 30 s. The fourth waited for them, and the job for it.

**Found by.** An outside test of 0790001.

**Cause.** `stage.sbatch` gave `--linger 30s`, and a peer that has left counts as crashed.

**Fix.** Slurm can tell a dead node from a slow one. So every peer serves until each living node has said `done`, and is then stopped. The first node that fails ends the wait,
since the job is lost and the rest might wait for good.

**Cost.** A second step, which polls a file on each node. A node that died in mid-job [held the job](slurm-job-outlives-its-node.md).

**Test.** `TestSlurmServesANodeThatStalls` and `TestASlurmJobEndsWhenANodeCannotHaveItsCopy` run the script under stand-ins for Slurm's commands, and fail on 0790001.
The first case was also run again under Slurm 22.05.
