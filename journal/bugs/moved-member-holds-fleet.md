# A running get ignored a member's new address

**Found by** a model tester, on nodes that come and go.

**How it showed.** A member came back at another address. All were done, and none exited.

**Cause.** Calls went to the address in the roster that the job began with.

**Fix.** `Identity.Address` gives the address that the latest roster has for the key, and every call uses it. [beyond-one-job.md](../beyond-one-job.md) has the rule.

**Test.** The `roster/new address` rows of `TestNobodyIsLeftBehind`, in internal/fleettest.
