# A chunk that was read once passed for read twice

**Showed.** A flipped bit that was read under `--checksums` was published by a later run without them, which should have read it again. A run with other pieces had come between.

**Found by.** A model tester, on saved pieces.

**Cause.** [Loose chunks](wrong-command-drops-paid.md) counted as read twice if a partial covered them. But a partial may also be an earlier job's remnant.

**Fix.** That now counts only in a file that the job reads twice.

**Cost.** None.

**Test.** `TestARemnantOfAHashedFileDoesNotPassForReadTwice`.
