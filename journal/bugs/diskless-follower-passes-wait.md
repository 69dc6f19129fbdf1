# `status --wait` passed a follower that waited for its disk

**Found by** a model tester, on the operator's tools.

**How it showed.** It exited with 0, and did not list that node.

**Cause.** The agent opened its port only once the disk was there, and a closed port means that a follower has
left.

**Fix.** It opens the port before it waits.

**Test.** `TestWaitCountsANodeThatAwaitsItsDisk`.
