# The old pods stayed down after a rolling upgrade

**Showed.** Agents of the last release were down for 25 hours after new ones had taken over their folders.

**Found by.** A model tester.

**Cause.** A run with no token was put on the roll, though it could never say goodbye.

**Fix.** Such a run is on no roll, and counts only while it answers. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestANodeThatCannotSayGoodbyeCountsOnlyWhileItAnswers`.
