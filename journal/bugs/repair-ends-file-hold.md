# A repair ended a job's hold

**Showed.** The agent repaired a dataset of one file, and later pruned that version under the job that held it.

**Found by.** A model tester.

**Cause.** A lock lies on an inode, and the repair renamed a new inode into place. So did the repair of a folder that had been emptied.

**Fix.** The old inode keeps a name in the state folder while it is locked, and pruning locks all those inodes. If the agent may not open a version, it looks for the lock in `/proc/locks`.

**Test.** `TestAHoldOnASingleFileOutlastsARepairAndARestart`, and the emptied cases of `TestTheVersionInUseIsRepairedAndStaysHeldWhicheverJobRuns`.
