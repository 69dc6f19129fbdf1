# Each hotfix during a roll-out left the waiting release's indexes on the disk

**Showed.** The indexes were set aside for good, until no release fitted.

**Found by.** A model tester, at 370cc5ae.

**Cause.** The hotfix pruned the waiting version. Its successor had another name, so its run was not compared with what had been set aside.

**Fix.** A run that passes deletes the files that it has made again from what any version of the same data has set aside. Output that no run repeats stays, since it may be a user's only copy.

**Test.** `TestAHotfixDuringARollOutLeavesNoIndexSetAside`.
