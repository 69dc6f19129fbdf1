# A stuck `--prepare` fired no alert

**Showed.** The node stayed on the old release, and was `done` in the metrics and green on the page.

**Found by.** A model tester.

**Cause.** Being behind was a field beside the state, which the metrics did not export.

**Fix.** `behind` is a state, and `MeteNodeBehind` reads the headline's count. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnANodeThatPrepareKeepsBack`.
