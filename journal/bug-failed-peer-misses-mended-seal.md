# A failed `get` exits if its seal is mended while it reads the table

**Found** by `TestAPeerThatFailedAndWasThenDoneGivesWayWithStatus4`, which failed once on a busy machine, and not in 400 more runs.

**How it showed.** A peer that finds its seal wrong stays, and moves to the right seal when that comes. This one exited with 1 instead.

**Cause.** One chunk of the table was enough to fail the job. The read of another met the new seal, which stopped the node.
The node then returned only its earlier failure, so the runner never learnt of the change, and did not look at the seal.

**Fix.** `Node.Run` returns the change together with the failure.

**Test.** `TestAFailedPeerMovesToASealThatIsMendedWhileItReadsTheTable` holds that read until the seal is replaced.
