# A slow hook's version was pruned though it had been in use again

**Showed.** Under `--keep 2`, the vault had A, B, C, A and D during one run of the hook on A. When the hook ended, A was deleted.

**Found by.** A model tester, on agents.

**Cause.** A pruning that waited for the hook was never called off.

**Fix.** Each pruning calls off a deferred one that it does not itself ask for.

**Test.** `TestTheLatestPruningDecidesOnASlowHooksVersion`.
