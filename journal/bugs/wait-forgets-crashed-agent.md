# A crashed agent dropped out of status

**Showed.** `--wait` exited with 0 and said "0 down" while that node showed the old release.

**Found by.** A model tester.

**Cause.** A refused port counted as a departure.

**Fix.** A node stays on the rolls of a few others until it says goodbye. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`, and `TestANodeThatFallsSilentIsDownForADayAndOneThatSaysGoodbyeIsNot`.
