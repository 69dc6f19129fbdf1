# After the version in use was deleted, `$METE_CHANGED` still listed only the difference from it

**Showed.** The next release came into use without the indexes of its unchanged files.

**Found by.** A model tester, at 6aa6a348.

**Cause.** The list came from the version's record, which outlives the version and its local files.

**Fix.** A version that is gone, emptied or not yet prepared again is no previous version. Nor does it take the copies out of a waiting one.

**Test.** `TestEverythingCountsAsChangedOnceTheVersionInUseIsLost`.
