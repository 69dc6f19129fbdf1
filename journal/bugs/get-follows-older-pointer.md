# `get` followed an older pointer than its copy came from

**Showed.** After a rollback, a cache served the earlier pointer. `get` put the withdrawn release back, and exited with 0.

**Found by.** A model tester, at e4c7020e.

**Cause.** Only the agent noted a serial on the disk.

**Fix.** `resolve.PointerOrder` keeps [one serial for each output](../order-of-pointers.md), for every command and at every URL.

**Test.** `TestAGetNeverFollowsAStalePointer`.
