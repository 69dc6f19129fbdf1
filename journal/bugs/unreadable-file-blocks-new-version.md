# One file of the old copy that could not be opened stopped every later version

**Showed.** mete was not root, and a file of last night's copy was given mode 0, or replaced by root. From then on `get` failed with
"permission denied", and an agent stayed on the old version.

**Found by.** A tester of the disk, attacking the fix of read-error-clears-record. 0790001 did not have it.

**Cause.** That fix ends the run at any error in opening a donor's file, as it may pass. This one does not pass by itself.

**Fix.** A published file that this user may not read counts as lost, with a warning.

**Cost.** The file is fetched again.

**Test.** `TestAFileOfTheOldCopyThatMayNotBeOpenedStopsNoLaterJob`, which failed with that error before the fix.
