# A Slurm job always failed if its nodes were only in a hidden partition

**Showed.** `deploy/stage.sbatch` ended at once with `a fleet needs at least one peer`. So it did if the user had set `SINFO_PARTITION` to another.

**Found by.** A tester of the connectors, on a real Slurm.

**Cause.** The script asks `sinfo` for the nodes' addresses, and that left them out.

**Fix.** It is asked with `--all`, and without the user's `SINFO_` defaults, as `squeue` already was.

**Cost.** None.

**Test.** `TestASlurmJobFindsItsNodesWhateverSinfoShowsByDefault` fails without the fix.
