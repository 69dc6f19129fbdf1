# A rolling upgrade splits a fleet that reads a path on FUSE

**Found by** a model tester, on upgrades.

**How it shows.** With two of four peers upgraded from dea0d410, none was done after 70 seconds, and all reported a mismatch.

**Cause.** The [fix for remounts](bug-remounted-source-is-rebought.md) leaves the inode out of such a file's version. Versions are
part of the job's name, even for files with a hash.

**Still open.** No mend was tried. Upgrade such a fleet all at once.

**Test.** `TestAPathOnFUSENamesItsVersionAsTheLastReleaseDid` in internal/source/folder shows the cause, without a mixed fleet.
