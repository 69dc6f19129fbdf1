# With no room for a second copy, a new roster made finished gets leave a late member

**Found by** a model tester, on the core under faults.

**How it showed.** Two finished members stayed for a third, and a fourth was added. Both exited with 0, and the other two
waited for ever.

**Cause.** After `done`, a `get` serves any later job from a second copy, and gave up if that did not fit.

**First fix.** On a full disk the copy was made again, of hard links. A model tester showed that this still failed if a seal
or a `touch` gave a file another mtime. Some disks have no links. And with liars, a new roster's job writes every piece again, which ends the sharing.

**Fix.** The later job's store borrows the output's files (`store.Policy.Lender`). It reads them where they stand, skips any write
of bytes that are there already, and publishes nothing. That replaced both the copying and the second try with links.

**Cost.** An edit to the output after the move now reaches the later job. That job then copies and repairs the file for itself, and the `get` exits with 1.
A `get` with no room for that file, or even for the job's records, still warns and leaves. It then counts against `--beta`, like any peer with a full disk.

**Test.** `get-tight-roster.txtar` and `TestALaterJobTakesNoRoomForTheData`, which failed before. `TestALaterJobOnlyReadsAFinishedOutput` holds the output still under ten kinds of change.

**Mended.** If the state folder has no room, the later job keeps its records, and any file that was edited, in `$TMPDIR`. It does not fall back on `/dev/shm`, since an edited file may be larger than memory; with no room in either place it still warns and leaves. They go when the run ends, and the next run removes any that a kill has left.
Running the later job at the output itself would need no room only where it has the very same pieces, and would reset the modes and times under an analysis that is at work there. `TestGetsWithNoRoomForALaterJobStayForALateMember` now passes.
