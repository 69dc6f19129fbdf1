# One read of a file's end made a stale hash pass for the file's own

**Showed.** A job with checksums read most of a file, and was stopped. A stale list then gave that file's hash to a new file, which had the same size and the same end.
The second job took the saved bytes, read the end, and was stopped too. A third job, with no checksums, published the old bytes under the new name.

**Found by.** A model that read the code. It was then shown in fake time and on real processes.

**Cause.** Each fact carries its job's checksum. [An earlier fix](restated-read-outlasts-stale-list.md) ignored that of a restated read, but the read of the end was a true one, and carried the same stale hash.
The third job tried that hash, and the match settled every byte of the file.

**Fix.** A match with a checksum that the job lacks shows only that bytes are undamaged. It now counts for a chunk only beside a fact which says that the chunk is of the file's version.

**Cost.** A job with no hash reads again the chunks to which only an earlier job's hash had led, as it already did when that job had finished.

**Test.** `TestAReadOfAFilesEndTiesNoStaleHashToItsVersion`, which fails without the fix.
