# After a move to a mirror, an agent was refused for a version on its shelf

**Showed.** With two versions from one host, and one run on another with `--canonical`, the agent failed whenever that flag was left out.

**Found by.** A tester of the fixes.

**Cause.** The check of [other-host-keeps-old-copy](other-host-keeps-old-copy.md) was made of every older version, also for files that the job had already.

**Fix.** It is made only of files that would be taken.

**Cost.** None.

**Test.** `TestAnotherHostsCopyIsNoObstacleOnceItIsNotNeeded` failed before the fix.
