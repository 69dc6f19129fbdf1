# An agent took its own link for a pin

**Showed.** After `versions/` was deleted, the release came back in a folder of another number, and the agent reported `pinned`.

**Found by.** A model tester.

**Cause.** It pointed `releases/NAME`, and so `current`, at the new folder before it had recorded that choice.

**Fix.** Only the switch moves the name that `current` leads to.

**Test.** `TestNoRemovalPassesForAPin`.
