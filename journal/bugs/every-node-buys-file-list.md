# Every node buys a release's whole list of files

**Showed.** With many small files, each of 24 agents read 10.6 shares, and the fleet 15 copies. The same bytes in 8 files cost 1.1 copies.

**Found by.** A model tester, at e4c7020e.

**Cause.** A job cannot be named before its files are known, so each node reads the list and the history from the vault. Only the table of hashes travels through the fleet.

**Open.** The seal's trailer has the hash of the list, so the list could come from any peer. That needs an exchange between nodes before their job begins.

**Test.** The case `every-node-buys-file-list` of `TestNothingIsBoughtThatTheFleetHas` in internal/fleettest/nightly is expected to fail.
