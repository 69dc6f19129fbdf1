# The status page could name the vault's host

**Found by** a model tester.

**How it showed.** A peer's note on the page, which needs no key, had `dial tcp HOST:443`.

**Cause.** Only URLs were hidden, but errors of the network, the resolver and TLS name the host too.

**Fix.** The page hides the host in those three. `mete status` itself, which needs a key, still shows it.

**Test.** `TestThePageNamesNoHostOfTheVault` in internal/status.
