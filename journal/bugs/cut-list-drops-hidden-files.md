# A list that was still being written took hidden files out of the copy

**Found by** a model tester, on web servers and folders.

**How it showed.** `get --checksums` said done, and the copy had lost the hidden files whose lines were not yet written.

**Cause.** The check for a cut list ran only under `--files-from-checksums`. But without that flag too, only the list
names hidden files.

**Fix.** `checkDropped` runs for every kind of release ([rule 1](../whole-releases.md)). It costs a `HEAD` for each hidden
file that leaves the list.

**Test.** `TestTheCopyIsAWholeRelease` in internal/fleettest.
