# The pace of recipes was remembered after they had ended

**Showed.** After a file that came as recipes, a new one came at 1 MB/s while the peer remembered 30. The worst of sixteen peers read up to 0.91 shares for 0.72.

**Found by.** A developer of [the work that did not land](../unlanded-work.md), whose figures those are.

**Cause.** By that mark a sound uplink looks thin, and the job nearly over, so peers are suspected early.

**Fix.** The peak falls with the part of the gain that recipes spare.

**Cost.** None seen.

**Test.** `TestThePaceOfRecipesEndsWithThem` failed before the fix.
