# A fleet that was stopped together lost its goodbyes

**Showed.** Six agents got SIGTERM and four returned. The other two were down.

**Found by.** A model tester.

**Cause.** An agent saved its roll before the goodbyes were said.

**Fix.** An agent says goodbye first, listens for up to a second, and saves its roll last. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`.
