# A second Slurm job is refused though the data has not changed

**Showed.** While one job's command ran, a second staged the same version at the same path, on other nodes, with liars declared and no hash. It failed with `another job's command is at work on it`. So does one with another piece size.

**Found by.** A tester of [slurm-job-swaps-running-copy](bug-slurm-job-swaps-running-copy.md), whose mend caused it.

**Cause.** Such a job cannot use the copy as it stands. It publishes its own, and every such publish needs the lock that the command shares.

**Tried.** Only on paper: taking the lock only if the listing differs. But equal listings do not prove equal bytes, and the swap would still remove the folders that the command is in.

**Left.** It is open. The refusal stays, since the old bug gave a command two releases, and this one harms no copy. A fix would have the job take over the standing copy once it has found the bytes equal.

**Test.** `TestASecondSlurmJobRunsOnTheSameVersionThoughPeersMayLie` is expected to fail. It also checks that the job runs once the first has ended.
