# A rollback to a held release got the withdrawn release's local files

**Showed.** With a hook, and a job that held r1, `current` had r1's data and r2's index. e4c7020e does not have the bug.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** The rollback goes to a new folder, so that the hook does not run under the job. A new folder took its local files from the version in use.

**Fix.** A new folder for a release that has been in use takes them from that release's earlier folder.

**Test.** `TestARollbackToAHeldReleaseShowsThatReleasesLocalFiles`.
