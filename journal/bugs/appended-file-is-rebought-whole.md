# One appended byte cost a whole file

**Showed.** The next version paid for all 2,000 chunks.

**Found by.** A model tester, on the disk.

**Cause.** A file of another length was passed over.

**Fix.** Each piece that still has its root is copied.

**Cost.** The time has not been measured.

**Test.** `TestFilesAreFoundByTheirContent`.
