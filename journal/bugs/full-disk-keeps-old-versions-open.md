# On a full disk, a chmod did not reach the kept versions

**Showed.** With no free block, the operator closed `current/table`. The kept versions' `table` stayed open to all until there was room.

**Found by.** A model tester.

**Cause.** The agent closed the other versions only when the saved text of the overrides had changed, and it could not save that.

**Fix.** It also closes them while it has overrides that are not saved.

**Cost.** It goes through the other versions' records every few seconds until the overrides can be saved.

**Test.** `TestAClosingReachesTheOtherVersionsOnAFullDisk`.
