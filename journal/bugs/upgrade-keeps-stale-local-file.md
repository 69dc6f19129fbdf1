# After an upgrade in a roll-out, the switch took local files back to their old bytes

**Showed.** A file that changed after the upgrade was not copied again. Neither build has the bug alone.

**Found by.** A model tester, who read the mends of the agent at a75a0f86.

**Cause.** The waiting version had no record, so e4c7020e's copies passed for the work of `--prepare`.

**Fix.** Such a version's record is made from e4c7020e's note of the time, by that release's own test.

**Test.** `TestTheCopiesOfReleaseE4c7020eAreCaughtUp`.
