# Under SSE-KMS a flipped bit reached every copy

**Showed.** In an S3 tree whose ETags look like MD5s and are none, one flipped bit was in every copy, even with `--read-twice
always`.

**Found by.** A tester of the vault's clients.

**Cause.** A small object's ETag is presumed to be its MD5, so it was read once. When that failed and the store owned up to having
no sum, "no sum" counted as a match.

**Fix.** Where files with no sum are read twice, a reader whose piece does not bear the presumed sum out asks the store, once for
each file, and reads twice if there is none.

**Cost.** A HEAD by each reader of a small object of several pieces, over plain HTTP. `mete plan` does not foresee the second
reads; `--max-reads` holds them.

**Test.** `TestAFlippedBitInAnObjectWhoseETagIsNoMD5ReachesNobody`. 0790001, made to ignore the flag, says done with a wrong copy.
