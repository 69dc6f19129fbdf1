# One 404 made a repair do nothing

**Showed.** `--rehash` exited with 0, and the release stayed damaged.

**Found by.** A model tester.

**Cause.** An object that was absent when it was read counted as undamaged, and a later listing showed it.

**Fix.** Whatever was not read back and found right is damaged. See [one client for readers and writers](../one-client.md).

**Test.** `TestARepairUsesNothingThatItCouldNotRead`.
