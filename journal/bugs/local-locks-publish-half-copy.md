# Two machines ran on one output, and one published the other's unfinished copy

**Showed.** On a shared disk whose locks stay on each machine, the output was neither release for ten seconds.

**Found by.** A model tester, on other tools' public bug reports.

**Cause.** The lock was only an `flock`.

**Fix.** On a disk that is not local the holder also keeps a claim file, and renews it. Another machine takes over only once that has stood still for a minute, and compares no clocks. `CheckLock` looks at the claim before each save, publish and prune. On a local disk it looks at the lock file, so a state folder that is deleted in mid-run stops the run too.

**Cost.** A minute's wait after another machine has died. A long pause just before the rename has [its own entry](pause-outlasts-claim.md).

**Test.** `TestOnlyOneMachineHasAnOutputOnASharedDisk` and `TestNothingIsSavedOrPublishedOnceTheLockIsLost`.
