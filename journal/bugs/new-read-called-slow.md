# A stalled peer blamed the vault as soon as it began a read

**Found by** a model tester, on nodes that come and go.

**How it showed.** A node that had waited for others said "the vault is slow to answer", of a vault that answered at once.

**Cause.** That reason was given whenever the last period had gained nothing and some read was under way.

**Fix.** Reads must have been under way for five seconds.

**Test.** `TestAStalledNodeDoesNotBlameAQuickVault` in internal/fleettest.
