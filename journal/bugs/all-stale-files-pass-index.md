# If a cache had every file of the last version, `get` said done with those

**Showed.** The copy had the old bytes and the new names.

**Found by.** A model tester.

**Cause.** A file counted as stale only beside one that was not.

**Fix.** A version that no hash and no exact listing bears out is asked for past the cache, and the file is refused if the two differ ([cached-versions](../cached-versions.md)).

**Test.** `TestNoUnhashedFileIsTakenInTheVersionThatACacheHasKept`.
