# Every node buys a release's whole list of files

**Showed.** With many small files, each of 24 agents read 10.6 shares, and the fleet 15 copies. The same bytes in 8 files cost 1.1 copies.

**Found by.** A model tester, at e4c7020e.

**Cause.** A job cannot be named before its files are known, so each node read the list and the history from the vault. Only the table of hashes travelled through the fleet.

**Fix.** The trailer has the hash of the list, and now of each change in the history. One node buys them, and the others take them from each other before their job; see [the decision](../sections-travel.md).

**Test.** `TestAgentsBuyEachListOfFilesOnce` and `TestGetsThatStartTogetherBuyOneListOfFiles` in internal/fleettest/nightly, and the tests of internal/sections for liars and stalls.
