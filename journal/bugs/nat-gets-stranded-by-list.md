# Gets behind NAT were stranded while they waited for the list

**Showed.** Twelve `get`s that nobody could call waited for the list of files, while the three others finished and left. The twelve never finished.

**Found by.** A model tester.

**Cause.** A node that waits for the list is in no job, so nobody stayed for it. It also [never asked a busy node again](busy-join-never-asked-again.md), but mending that alone did not help.

**Fix.** A `get` that has turned a caller away stays until 10 s after the last that it has turned away or served, and for at most an hour.

**Cost.** After a very short job, such a `get` exits up to 10 s later.

**Test.** `TestANodeIsSoughtOnlyAfterItHasTurnedACallerAway`.
