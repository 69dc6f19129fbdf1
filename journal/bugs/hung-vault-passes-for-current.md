# Agents behind a hung mount passed for current

**Showed.** Status called every agent current for good, and no alert fired.

**Found by.** A model tester.

**Cause.** Only a check that returned could report trouble.

**Fix.** An agent is behind once its last good check is older than `--every` and a minute. See [who-is-in-the-fleet.md](../who-is-in-the-fleet.md).

**Test.** `TestAnAgentWhoseCheckOfTheVaultIsOverdueIsBehind`.
