# An excluded file that leaves its folder empty splits a fleet of `get`s

**Found by** a model tester, on sources. Release dea0d410 has it too. It is open.

**How it showed.** Four `get`s excluded `*.tmp`. The only file in `logs/` was `upload.tmp`, which was deleted before the fourth started. That one had another job, and never finished.

**Cause.** A selection keeps a folder that is empty, and drops one that has only unselected files. So the job depends on files that are not selected.

**Why it is open.** Three mends were weighed, and none was built. Dropping empty folders under a selection breaks the promise that a tree keeps them.
Keeping every folder, as rsync does, changes what users' copies hold, and only moves the bug on a store, where a folder exists just while it has an object.
Leaving empty folders out of the job's name should work, but peers of one job could then publish different trees, and the records of earlier releases would need an import.

**Test.** `TestAGetJoinsItsFleetThoughAnExcludedFileHasLeftItsFolderEmpty` in internal/fleettest is expected to fail.
