# An excluded file that leaves its folder empty splits a fleet of `get`s

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** Four `get`s excluded `*.tmp`. The only file in `logs/` was `upload.tmp`, which was deleted before the fourth started. That one had another job, and never finished.

**Cause.** A selection keeps a folder that is empty, and drops one that has only unselected files. So the job depends on files that are not selected.

**Options.** Dropping empty folders under a selection breaks the promise that a tree keeps them. Keeping every folder, as rsync does, changes
what users' copies hold, and only moves the bug on a store. So folders, links and modes now leave the name by which peers know a job. No piece
or pack depends on them.

We first meant to take them out of `Job.ID` itself. But some twenty places on the disk's side take an equal ID for an equal tree, and each one that
we missed would keep an old mode or link and say done. So `ID` still covers the whole tree, and the wire, the signatures and the reader orders
use `FleetID`. A place that is missed there only splits a fleet, as before. The two are equal for files that have no modes.

Weak checksums were sent by the number of their file, which a folder shifts. They are now sent by its first chunk. Two listings of a store no longer
count as unsteady for excluded keys alone (scratch-folders-block-sync). An agent still watches whether such a folder is empty.

**Cost.** Peers of one job may publish different shapes. Each is a state that the vault was in, and `status` and `stage` compare them.

**Tests.** emptied_by_excluded_test.go in internal/fleettest, and `TestOnlyPlainFilesNameAJobBetweenPeers` in internal/job.
