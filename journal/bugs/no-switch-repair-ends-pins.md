# A repair with `--no-switch` ended every pin

**Showed.** A pinned node switched to the release that its operator had turned away from.

**Found by.** A model tester.

**Cause.** A repair raises the pointer's serial, and agents took any new serial for an order.

**Fix.** The pointer keeps the serial of the last real move as `ordered`, and pins go by that. See [one client for readers and writers](../one-client.md).

**Test.** `TestAnyMoveOfThePointerEndsAPin`.
