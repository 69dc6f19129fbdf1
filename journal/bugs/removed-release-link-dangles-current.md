# The link of the release in use was not put back

**Showed.** After `releases/NAME` was removed, `current` led nowhere, and the agent called that a pin.

**Found by.** A model tester.

**Cause.** The agent looked only at the first of the two links.

**Fix.** Each look at `current` first restores the name that it leads to, and that name's `.json`. The name of another kept release comes back when the agent returns to it.

**Test.** `TestNoRemovalPassesForAPin`.
