# An agent replaced the user's files in releases/

**Showed.** Files named `releases/NAME` and `releases/NAME.json` were gone after the first switch.

**Found by.** A model tester.

**Cause.** Only `current` was guarded.

**Fix.** The agent refuses the release before the sync, and again before it makes the link, unless both names are free or its own.

**Test.** `TestAReleaseReplacesNoFileOfTheUsers`.
