# A second Slurm job replaced the copy under the first one's command

**Showed.** Two jobs shared their nodes and one path, and a release came between them. The first one's command read the old data and then the new. Both were COMPLETED.

**Found by.** A tester of what operators do.

**Cause.** `deploy/stage.sbatch` stops the peers, and so frees the output, before it runs the command.

**Left.** It is open, and has a fix left to try. A lock that the command shares and staging takes for itself would close most of it, but would also stop a second job with the same version, which works today.
So `get` would have to take that lock only when it replaces a copy, and the job hold its share from before its peers stop.

**Test.** `TestASlurmJobsCopyStaysWhileItsCommandRuns` is expected to fail.
