# A Slurm job with several tasks a node always failed

**Showed.** `sbatch --ntasks-per-node=2` started two peers on each node. The second was refused, and the job failed.

**Found by.** A tester of the connectors, on Slurm 22.05.

**Cause.** `srun` inherits `SLURM_NTASKS`, which beats `--ntasks-per-node`.

**Fix.** Each step names its number of tasks. `SLURM_LABELIO`, which garbled the keys likewise, is unset.

**Cost.** The command runs once on each node, as it always did.

**Test.** `TestASlurmJobOfSeveralTasksANodeHasOnePeerOnEach` fails without the fix, under stand-ins. The finder's case was run again on real Slurm.
