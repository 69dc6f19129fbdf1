# A reset tether passed for a departure

**Showed.** A running follower behind NAT was left out of a wait until its next call.

**Found by.** A model tester.

**Cause.** A closed connection counted as an exit.

**Fix.** The tethers are gone, and only a goodbye removes a node. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestWaitTellsWhetherAFollowerBehindNATHasLeftAfterOneFault`.
