# A firewall hid an agent from the wait

**Showed.** An agent that refused only the operator's machine was left out, and `--wait` exited with 0.

**Found by.** A model tester.

**Cause.** What the members could reach decided what a refusal meant on another machine.

**Fix.** No outcome of a call removes a node. Only its goodbye does. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestTheWaitTheMetricsAndTheAlertsAgreeOnEachFateOfANode`.
