# A node said done with another file's bytes, after two unfinished jobs

**Showed.** A job with checksums read a file, and was stopped. A stale list then gave that file's hash to a new file of the same size, and that job was stopped too. A third job, with no checksums, published the old bytes under the new name.

**Found by.** A model that read the code. It was then shown in fake time.

**Cause.** The second job restated its own reads as facts about the new file, with the list's hash. The third took that hash for one that the file's version was known to have, tried it, and settled the bytes.

**Fix.** The hash of a restated read is not tried by a job that lacks it.

**Test.** `TestOwnReadsOfAnotherFileDoNotOutlastAStaleList`, which fails without the fix.
