# A hold through a FUSE view held nothing

**Showed.** `mete run` started a job through a bindfs mount of the agent's folder, and the version was pruned under the job.

**Found by.** A model tester.

**Cause.** The kernel keeps such a lock on the view's own inode.

**Fix.** On a file system that may be a view, `mete run` requires the mount that the agent has recorded as its own, and otherwise refuses.

**Test.** `TestRunStartsAJobOnlyIfTheAgentCanSeeItsHold`.
