# In a job array, the Slurm script stopped the other tasks' commands

**Showed.** Under `sbatch --array`, with no fault, analyses died with status 143 when the last task had its copies.

**Found by.** A tester of the fix for [slurm-strands-slow-node](slurm-strands-slow-node.md), which caused it.

**Cause.** The script stops its peers by signalling its job's steps. The last task of an array has the array's own number, which `scancel`
takes for every task.

**Fix.** That task names itself as `ARRAY_TASK`.

**Cost.** None. Run by hand inside `salloc`, the script would still signal that allocation's other steps; it is meant for `sbatch`.

**Test.** `TestATaskOfASlurmArraySignalsNoOther` fails without the fix. The tester's case was run again on Slurm 22.05.

**Tried.** Using that name wherever the array's variables are set. Another tester showed that a job which a task submits inherits them, and so
signalled its parent (`TestAJobThatAnArrayTaskSubmitsDoesNotSignalThatTask`).
