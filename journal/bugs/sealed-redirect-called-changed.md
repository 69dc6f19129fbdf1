# Under a seal, a redirected file was called changed

**Found by** a model tester, on the cloud connectors.

**How it showed.** With a seal made by `--from`, every `get` through a redirect read everything, and then failed with
"the dataset changed".

**Cause.** The last check of redirects compared the vault's object and version with the seal's, which are not the
vault's.

**Fix.** Under a seal, no version is held to anything ([rule 4](../whole-releases.md)).

**Test.** `TestASealedFileMayBeRedirected` in internal/fleettest.
