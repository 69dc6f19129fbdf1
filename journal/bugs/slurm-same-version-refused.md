# A second Slurm job was refused though the data had not changed

**Showed.** While one job's command ran, a second staged the same version at the same path, on other nodes, with liars declared and no hash. It failed with `another job's command is at work on it`. So did one with another piece size.

**Found by.** A tester of [slurm-job-swaps-running-copy](slurm-job-swaps-running-copy.md), whose mend caused it.

**Cause.** Such a job cannot use the copy's record. It stages its own copy, and every such publish needed the lock that the command shares.

**Fix.** A job that cannot have the lock compares its stage with the output (`store/takeover.go`). If that is as mete left it, and has the same names, links and bytes, and modes that fit, the job
puts its own name on the receipt and removes the stage. Nothing at the output moves. After a crash between the two, what is left on the stage passes for a repair.

**Cost.** Only where the job used to fail. Files that are hard links of each other are not read. Clones, as on XFS and btrfs, are read on both sides, and once more before `done`; a stop waits for that comparison.

**Rejected.** Taking the lock only if the listing differs. Equal listings do not prove equal bytes, and the swap would still remove the folders that the command is in.

**Test.** `TestASecondSlurmJobRunsOnTheSameVersionThoughPeersMayLie` and `TestACopyThatIsInUseIsTakenOverAsItStands`, which crashes at every step, fail without the fix.
`TestACopyThatIsInUseIsNotTakenForAnother` holds the refusal for every kind of difference.
