# A stop before the switch lost the old copy's hashes

**Showed.** The rerun deleted an edit, and set a sound file aside.

**Found by.** A model tester, on the disk.

**Cause.** The record left the archive before its copy left the output.

**Fix.** The record stays until the copy is swept. With no record, `get` counts each doubtful file as edited.

**Cost.** None.

**Test.** `TestNoStepDestroysWhatAUserHasMade`.
