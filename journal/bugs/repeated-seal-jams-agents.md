# A release that was sealed twice jammed the agents that waited for it

**Found by** a model tester, on agents over many releases.

**How it showed.** Each try failed with "--seal has been replaced", and each look said that nothing had changed.

**Cause.** A look that finds the same files and table is dropped, so every try read the table from the first seal's
version.

**Fix.** Such a look passes on where the seal is now, and the next try uses that. The job stays the same, so nothing
saved is lost.

**Test.** `TestAReleaseMayBeSealedAgainWhileAgentsWaitForIt` in internal/fleettest.
