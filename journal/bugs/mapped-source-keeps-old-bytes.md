# A source that was written through mmap kept its version

**Found by** a model tester. Only the name of the find was kept, so it was reproduced from the code.

**How it showed.** A program wrote a file of a path source through a shared mapping, before and after mete read it. The
file kept its version, so later runs would have kept the first bytes.

**Cause.** Linux sets a mapped file's times only when a clean page is first written. Further writes to a dirty page
leave no trace.

**Fix.** Before each read, mete has the range's dirty pages written out, which makes the next write set the change time.
That costs a system call for each read, and a wait if the source has just been written. `mete vault` shares the code.

**Test.** `TestAWriteThroughAMappingAfterAReadMakesANewVersion` in internal/source/folder.
