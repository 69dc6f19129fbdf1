# A get whose cap is below the list says that the dataset has changed

**Showed.** It exited with 1 as soon as a peer had the list.

**Found by.** A model tester, at a497ffdd.

**Cause.** It compared a look that had succeeded with one that had failed.

**Fix.** It looks again until it has the list, and then begins its job. A node that may not buy also goes on waiting for one that does; see [the decision](../sections-wait.md).

**Test.** `TestAGetThatMayNotBuyTheListTakesItFromLaterNodes` in internal/fleettest/nightly, and `TestANodeThatMayNotBuyWaitsForOneThatDoes` in internal/sections.
