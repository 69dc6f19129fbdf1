# One follower's time blinded status

**Showed.** `--json` and the page failed for the whole fleet.

**Found by.** A model tester.

**Cause.** Go parses some times that it refuses to write.

**Fix.** A report's times are turned into UTC, and dropped outside the years 1 to 9999. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** The seeds of `FuzzReport`, and the liar in `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`.
