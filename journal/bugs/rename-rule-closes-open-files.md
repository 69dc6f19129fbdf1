# The rule for renames closed open files, and slowed nights

**Showed.** The [fix for renames](rename-opens-closed-file.md) brought five faults:

- A release moved `latest` into a closed folder, and had a new `latest`. After a rollback, `latest` was closed in every later release.
- An open and a closed folder had the same `LICENSE`, and a release moved both. The open one was closed.
- A counter in an open folder took on the value that one in a closed folder had just lost. It was closed in every later release.
- The top and every folder belonged to a group, with mode 750. A file that moved to the top was closed to that group.
- With 1,000 folders of different groups and 20,000 files, a night took 24 to 46 s of CPU in place of 2.7 s.

**Found by.** A model tester.

**Cause.** Any closed folder that had held a file's bytes counted as a limit, even if it had kept nobody from them. And the last copy's table was walked once for each kind of access.

**Fix.** In `internal/store/renamed.go`, a folder is no limit in three cases. A file's own access always is one.

- Both versions have the name, and either the old name is still there too, or the version is older than the one in use.
- The last copy has the same bytes in a file that is as open as the new one. These are compared whole, since a false match would open a file.
- The folder lets in just the group or other owner that the top does.

The table is walked a fixed number of times. The night above takes 2.7 s again.

**Cost.** When a folder would close a file, every file of the last copy is looked at once, and those of its size are sampled.
After a rollback, a name that both versions have is as open as it was, even if the later version keeps those bytes in a closed folder.

**Still open** (`moved-bytes-close-name-for-good`). If a release moves a closed file onto a name that was open, that name stays closed when later releases give it other bytes.
So it does after a rollback, if the later version has the bytes in a file that is itself closed. A small file that by chance takes on the bytes that a closed one has just lost is closed in the same way, if that one was itself closed or its name has gone. `chmod` opens it.
The table of grants cannot say that a limit is for one file's bytes alone, so a fix needs a new format. Without the limit, the rename would open the closed file, which is worse.

**Open again** (`rotation-leaves-closed-folder`). If a release moves a file from a closed folder onto an open name that was there already, and uses the old name again, the file is open, as in e4c7020e.
No name comes or goes, so this cannot be told from the two counters. A file that is itself closed stays closed.

**Tests.** Those of `internal/store/unrenamed_test.go`. The time was measured on real processes, and has no test.
