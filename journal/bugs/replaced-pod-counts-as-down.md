# A replaced pod counted twice

**Showed.** An agent that came back at a new address was also down at its old one, so `--wait` failed.

**Found by.** A model tester.

**Cause.** An agent that was stopped told nobody, and nothing linked two runs on one folder.

**Fix.** A stopped agent says goodbye, and the next run on a folder says it for the last. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`.
