# With no roster, a partner whose address another program took was awaited for ever

**Found by** a model tester, by reading the code for nodes that come and go.

**How it showed.** A holder was stopped, and a web server or a node of another fleet took its port. Its partners never exited.

**Cause.** A failed handshake counted as silence, which may be a pause.

**Fix.** An answer that is not TLS, or has a certificate of another authority, counts as a refusal.

**Test.** `TestNobodyStaysForAHolderWhoseAddressAnotherProgramHas` in internal/fleettest.
