# Behind a cache, a file with no listed time was copied in its old version

**Showed.** A hidden file, a link on Caddy, a file on plain Apache, and a file that had been empty were each old among new files.

**Found by.** A model tester.

**Cause.** Only a time in the listing could expose a cached answer.

**Fix.** A version that no hash and no exact listing bears out is asked for past the cache, and the file is refused if the two differ ([cached-versions](../cached-versions.md)).

**Test.** `TestNoUnhashedFileIsTakenInTheVersionThatACacheHasKept`.
