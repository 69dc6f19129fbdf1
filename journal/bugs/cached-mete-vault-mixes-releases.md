# Behind a cache that ignores queries, `mete vault` gave a mix of releases

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** `get` said done with one folder of each release.

**Cause.** Only an `Age` header could give a kept listing away.

**Fix.** The vault repeats a hash of each request's `mete-fresh` in a header, and an answer to another request is
refused. An older vault sends no such header, and is treated as before.

**Test.** `TestACacheThatIgnoresQueriesIsFoundOut` in internal/fleettest.
