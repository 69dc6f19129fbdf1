# Each change of the roster left an agent one more folder

**Showed.** After twelve changes `--keep 2` had kept thirteen folders. With 20,000 files, opening all their records took an agent past 256
MiB.

**Found by.** An outside test of 0790001.

**Cause.** Pruning kept every folder of data that it kept, on the view that links take no space. But each has records of its own.

**Fix.** Of one kind of data it keeps the first folder, in which an analysis may still be running, the one that the hook was given, and the
last `--keep`, at least two.

**Cost.** An analysis that began in a middle folder loses it after that many further changes.

**Test.** `TestChangesOfTheRosterLeaveOnlyAFewFolders` fails on 0790001, with six folders for three.

**Tried.** Supposing that the hook ran in the first folder. After a rollback it did not, and a tester of this fix saw its links dangle
(`TestTheFolderInWhichTheHookRanIsKept`).
