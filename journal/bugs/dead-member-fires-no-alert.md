# A dead member fired no alert

**Showed.** The headline said "1 down", and no rule of deploy/alerts.yml fired.

**Found by.** A model tester.

**Cause.** The alerts read the states, which lacked the missing members.

**Fix.** `MeteNodeBehind` reads `mete_fleet_nodes`, which is the headline's count. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`.
