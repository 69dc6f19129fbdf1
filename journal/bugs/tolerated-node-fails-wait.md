# A tolerated node failed the wait

**Showed.** `--wait --tolerate 1` ran out of time if the stuck node was the one that it had asked to check the vault.

**Found by.** A model tester.

**Cause.** One test chose the checker, and another decided whether its check counted.

**Fix.** Every agent checks the vault for a wait, and counts as current only after its own check. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnANodeThatPrepareKeepsBack`.
