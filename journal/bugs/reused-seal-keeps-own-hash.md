# A seal of the vault reused hashes that were never the vault's

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** A seal was made `--from` a copy that differed from the vault. Sealing the URL again with `--reuse` read nothing, and
every `get` still failed.

**Cause.** The last seal's ETags were taken to vouch for its hashes, which were of the publisher's own files.

**Fix.** Without `--from`, a hash from a seal that was made with it is reused only if the vault has a sum for that file. So the first such seal reads
the other files again.

**Test.** `TestASealOfTheVaultReusesNoHashOfThePublishersCopy` in internal/fleettest.
