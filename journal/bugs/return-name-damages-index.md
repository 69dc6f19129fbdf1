# A name that was a carriage return made an index count as damaged

**Showed.** `--forget` freed nothing, and `--rehash` did not help. No release had this bug.

**Found by.** A model tester.

**Cause.** `bufio.ScanLines` drops a carriage return at the end of a line.

**Fix.** The index is split at newlines alone. A repair so also finds the times of names that end in one.

**Test.** `TestARepairChangesOnlyWhereBytesLie`.
