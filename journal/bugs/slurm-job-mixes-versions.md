# A Slurm job ran its command on two releases, or lost a node in it, and ended as COMPLETED

**Showed.** On Slurm 22.05 a release came while the nodes started. The command saw the old one on one node and the new one on three. With one node late, the job hung instead.
A job whose node died in the command was COMPLETED. One hung whose peer could not create its file of events.

**Found by.** A tester of what operators do, and leads from reading `deploy/stage.sbatch`.

**Cause.** Any `done` from each node would do. A step that may outlive a node has status 0 though it lost one. A watcher waited for the events without limit.

**Fix.** The digests and the jobs, which `done` now names, must be equal. If they are not, or a peer waits and has met another job, all peers are stopped and look at the vault again. The third time the job fails. After the command one more step needs every node. A watcher that has looked 330 times for the events, which is longer than a step may take to start, fails the job.

**Cost.** Those last two failures come after five minutes. A node that dies just after its own part of the command fails the job too. A liar can have the peers restarted twice and then fail the job, if one of them has to wait, as it could by failing itself. Nothing saved is lost.

**Test.** `TestASlurmJobRunsOnOneVersionThoughAnotherComesAsItStarts`, `TestASlurmJobFailsIfANodeDiesInItsCommand` and `TestASlurmJobEndsWhenAPeerNeverBegins`, under stand-ins for Slurm's commands.
Each fails or hangs with the old script. All four cases were run again on real Slurm.

**Tried.** Comparing only digests. A tester then moved only a link (`TestASlurmJobRunsOnOneVersionThoughOnlyALinkMoves`).
And believing only digests and jobs the third time, so that no liar could fail the job. A split that left too few on one side then waited until the time limit (`TestASlurmJobEndsThoughItsNodesAreSplitEveryTime`).
