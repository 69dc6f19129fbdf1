# One excluded file that `mete vault --digest` could not read kept every sync from starting

**Found by** a model tester, on sources. Release dea0d410 has it too.

**How it showed.** Another user's file of mode 600 appeared in the tree. Peers that excluded it retried a 500 for its folder without end.

**Cause.** The vault hashes each file that it lists, and a denied read failed the whole listing.

**Fix.** Such a file is listed with no hash, like one that is changing. A peer that selects it still cannot read it, and waits.

**Test.** `TestAFileThatTheVaultMayNotReadFailsNoListing` in internal/vault.
