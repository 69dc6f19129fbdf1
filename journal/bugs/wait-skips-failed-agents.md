# A wait did not ask failed agents to check the vault

**Showed.** With `--every 1h`, the wait ran out of time after the fix for a bad release was published.

**Found by.** A model tester.

**Cause.** It asked only the agents in certain states.

**Fix.** It asks every agent that answers. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestWaitAsksAgentsThatAreInTroubleToCheckTheVault`.
