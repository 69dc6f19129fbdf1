# While the addresses of --join are dead, agents idle before each release

**Showed.** With a list of 5.6 MB, the first job began after 18 to 31 s.

**Found by.** A model tester, at a497ffdd.

**Cause.** With no meeting point, no node was first, and all waited out their patience.

**Fix.** The nodes that a node knows serve as meeting points; see [the decision](../sections-wait.md).

**Test.** Two rows of `TestTheOneNodeToJoinIsNoObstacle` in internal/sections.
