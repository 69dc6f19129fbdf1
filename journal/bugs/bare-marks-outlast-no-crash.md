# The marks on pieces that had lost their records did not outlast a crash

**Found by** `TestCrashAtEveryOperation`, at its full size.

**Cause.** `Open` returned those marks among the journal's records before it had written them, and never wrote some.

**Fix.** It saves each new mark before it returns, unless the disk is full. That costs one sync after a damaged journal.

**Test.** The same.
