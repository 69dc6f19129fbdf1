# A follower never moved to a roster that had no old key

**Found by** a model tester, on nodes that come and go.

**How it showed.** Three rekeyed members served at their old addresses, and the follower said that they were gone.

**Cause.** It moved only on meeting another job, but its calls were pinned to the old keys, and failed before any greeting.

**Fix.** A `get` also moves once it is stalled and reaches too few members. Moving at any wait was rejected: a node whose vault is slow would leave a fleet that has yet to get the file. A member whose own key was retired now says so. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** `TestAFollowerMovesToARosterThatHasNoOldKey` and `TestAMemberWhoseKeyWasRetiredSaysSo`, in internal/fleettest.
