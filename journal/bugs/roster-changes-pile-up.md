# Each change of the roster left an agent one more folder

**Showed.** After twelve changes `--keep 2` had kept thirteen folders. With 20,000 files, opening all their records took an agent past 256
MiB.

**Found by.** An outside test of 0790001.

**Cause.** Pruning kept every folder of data that it kept, on the view that links take no space. But each has records of its own.

**First fix.** Of one kind of data it kept the first folder, the one that the hook was given, and the last `--keep`. An analysis that began in a middle folder then lost it.

**Fix.** `current` no longer moves while the data stays the same, so there are no such folders: [same-data-same-folder](../same-data-same-folder.md).

**Test.** `TestChangesOfTheRosterLeaveOnlyAFewFolders` fails on 0790001, with six folders for one.
