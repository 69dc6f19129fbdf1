# A `chmod -R` of the whole copy erased a private folder's line

**Showed.** After `chmod -R go-rwx current/raw` and a later lockdown of the whole copy, removing the lockdown's line opened `raw` to every user.
e4c7020e kept the folder's line, but erased that of a single file in the same way.

**Found by.** A model tester, who read the mend of [slow-chmod-misses-later-files](slow-chmod-misses-later-files.md).

**Cause.** A line that a tree's line repeated was taken for a part of the same slow command, and dropped.

**Fix.** A recursive command changes a folder before what is in it. So a line is dropped only if its folder already had the change when the line was made.
Keeping every line that closes was tried first, and left a line for each file that a slow command had reached.

**Test.** The rows "after a folder" and "after a file" of `TestChangesTakeFewLinesAndOpenNothingElse`.
