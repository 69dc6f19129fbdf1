# A Slurm job always failed under `sbatch --export`, or where a task prolog prints

**Showed.** With `--export=NONE` or `--export=METE_BETA`, `deploy/stage.sbatch` ended at once with `execve(): bash: No such file or directory`.
On a cluster whose task prolog prints a line, it ended before it had a roster.

**Found by.** A tester of the connectors, on a real Slurm.

**Cause.** Steps inherit the job's `--export`, so they had no `PATH`. And the script took each line that a step printed for a key, or for a verdict.

**Fix.** Each step gets the script's own variables, which are those that the job was given. Only lines of the script's own forms are read.

**Tried.** `srun --export=ALL` alone. Where Slurm cannot get the user's login variables, `PATH` is the shell's default and is not exported, and the job failed as before.

**Cost.** None.

**Test.** `TestASlurmJobRunsThoughItExportsOnlySomeVariables` and `TestASlurmJobRunsThoughATaskPrologPrints` fail without the fix.
