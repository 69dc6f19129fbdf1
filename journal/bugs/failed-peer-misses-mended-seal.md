# A failed `get` exits if its seal is mended while it reads the table

**Found** by `TestAPeerThatFailedAndWasThenDoneGivesWayWithStatus4`, which failed once on a busy machine, and not in 400 more runs.

**How it showed.** A peer that finds its seal wrong stays, and moves to the right seal when that comes. This one exited with 1 instead.

**Cause.** One chunk of the table was enough to fail the job. The read of another met the new seal, which stopped the node.
The node then returned only its earlier failure, so the runner never learnt of the change, and did not look at the seal.

**Fix.** `Node.Run` returns the change together with the failure.

**Test.** `TestAFailedPeerMovesToASealThatIsMendedWhileItReadsTheTable` holds that read until the seal is replaced.

**A race in that test.** It assumed that the second chunk is always asked for. But a member that misses the seal now starts no more reads.
In one CI run the peer had no read under way when it failed, so nothing told it of the new seal, and it stayed for its fleet, as it should.
The test's vault now serves the first chunk only once the second has been asked for. Its limits and assertions are as they were.
It did not recur unforced. With a patched build that takes over others' pieces only after 2 s, the second chunk was never asked for in 14 of 64 runs, with CI's very counters; with the new test, in none.
