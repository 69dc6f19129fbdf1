# `SLURM_EXACT` kept `stage` from launching any host

**Found by** a model tester, on `mete stage`.

**How it showed.** srun refused `--exact` beside `--whole`.

**Cause.** A list of variables to unset lacked this one.

**Fix.** The launcher keeps only the variables of Slurm that name the cluster and the job. That replaces the
list.

**Test.** `TestEveryComponentOfASlurmJobIsLaunched`.
