# One liar named the fleet's release

**Showed.** Status led with a release that did not exist.

**Found by.** A model tester.

**Cause.** A release with a move of the pointer outranked any number of votes for one without.

**Fix.** A release needs more votes than there may be liars. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestOneLiarNamesNoRelease`.
