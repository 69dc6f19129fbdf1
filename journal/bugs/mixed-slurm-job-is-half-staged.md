# A heterogeneous Slurm job was staged only in part

**Found by** a model tester, on `mete stage`.

**How it showed.** `stage` said "done on every host", and started the command, with a copy on the first
component alone.

**Cause.** It read only `SLURM_JOB_NODELIST`.

**Fix.** `SlurmJob` takes the nodes of every component, and launches each with its `--het-group`.
deploy/stage.sbatch refuses to run one command across components.

**Test.** `TestEveryComponentOfASlurmJobIsLaunched`.
