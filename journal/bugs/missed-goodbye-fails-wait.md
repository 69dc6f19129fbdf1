# A follower's exit needed many witnesses

**Showed.** Where members may lie, a follower behind NAT that exited while one was down failed waits for an hour.

**Found by.** A model tester.

**Cause.** Any member could claim that a tether had closed, so more than may lie had to.

**Fix.** A goodbye cannot be forged, so one member is enough. A follower that no member hears is down, like any other silent node. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestOneMemberCanPassOnAGoodbye`.
