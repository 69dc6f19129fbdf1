# After a rollback behind a cache, `get` mixed the good version with the withdrawn one

**Showed.** Behind the indexes of nginx, Apache and Caddy, `get` exited with 0, and one file was of the withdrawn version.

**Found by.** A model tester.

**Cause.** A cache answered the file's `HEAD`, and only a file that was served older than it was listed was refused.

**Fix.** A version that no hash and no exact listing bears out is asked for past the cache, and the file is refused if the two differ ([cached-versions](../cached-versions.md)).

**Test.** `TestNoUnhashedFileIsTakenInTheVersionThatACacheHasKept`.
