# A second Slurm job replaced the copy under the first one's command

**Showed.** Two jobs shared their nodes and one path, and a release came between them. The first one's command read the old data and then the new. Both were COMPLETED.

**Found by.** A tester of what operators do.

**Cause.** `deploy/stage.sbatch` stops the peers, and so frees the output, before it runs the command.

**Fix.** The command shares a lock on the state's file `readers`. `get` takes that for itself only to replace a copy, and fails if it cannot. So a second job with the same version still runs ([at first not all did](slurm-same-version-refused.md)).
Between the peers' end and that lock the copy is free, so the script checks that it is still the one that it staged.

**Cost.** The later job fails, with its copy ready, and must be submitted again.

**Tried.** On paper, a lock on the output itself. Libraries such as HDF5 lock the files that they read, and would have held up every `get`.

**Test.** `TestASlurmJobsCopyStaysWhileItsCommandRuns` and `TestASlurmJobRunsNothingOnACopyThatWasReplacedAsItsPeersStopped` fail without the fix.

**Later.** At first the command alone held the lock, and gave it up if it closed its descriptors. Now a second process holds it too, until the command ends.
`TestASlurmJobsCopyStaysThoughItsCommandClosesDescriptors` fails without that. A shell that stayed as the command's parent was tried first. A tester of that mend found that it kept
signals from the command wherever Slurm sends them to the task alone, as it does with cgroups (`TestASlurmCommandGetsItsSignals`).
