# A busy node was never asked for the list again

**Showed.** Eight of 12 nodes behind NAT idled for 14 to 36 s and then bought the list, although the node to join had it. Meanwhile their fleet could finish and leave.

**Found by.** A model tester.

**Cause.** A busy answer put off the purchase, but the polls never went to the node that gave it.

**Fix.** The polls include each node that has answered that it is busy.

**Test.** A row of `TestTheOneNodeToJoinIsNoObstacle`.
