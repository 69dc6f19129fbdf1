# On a small change, a paused `get` with no slot is left behind

**Showed.** With `--members 24`, only 14 of 24 nodes took a slot. Two of the others were paused for 45 s. The rest exited, and the two never finished.

**Found by.** A model tester. No release had the bug.

**Cause.** A small change filled only as many slots as it had work for, but a finished node waits only for the holders of slots.

**Fix.** A node that exits when the fleet is done takes any vacant slot, and has no crew. A node that stays does the same once three quarters of the slots are taken. So a fleet of `get`s with no roster does not gain from [few readers](../few-readers.md).

**Test.** `TestNodesThatExitWaitForAPausedOneOnALaterNight` in internal/sim.
