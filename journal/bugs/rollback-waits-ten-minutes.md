# Agents stayed on a bad release for ten minutes after the good seal was put back

**Found by** a model tester, who rolled back a truncated BLAST volume.

**Cause.** An agent waited for the vault to serve each file whose size differed from the latest version's, even if an older kept version had that file.

**Fix.** A file that any kept version has is not waited for. The older lists are read only once a first sample has found the vault behind, so an ordinary night does not pay for them.

**Tests.** `TestAgentsReturnAtOnceToAKeptReleaseThatTheVaultNoLongerServes`.
