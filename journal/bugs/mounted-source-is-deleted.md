# A source that was mounted from inside the output was deleted

**Showed.** `get` emptied its own source, and exited with 0.

**Found by.** A model tester, on other tools' bug reports.

**Cause.** The guard climbed a bind mount's parents, which are not those of what was bound.

**Fix.** If two paths are on one disk but under different mounts, each folder is searched for the other by inode. A view through FUSE or NFS of a folder inside a true copy is still not seen.

**Cost.** A walk of both folders in that case.

**Test.** `output-holds-source.txtar`.
