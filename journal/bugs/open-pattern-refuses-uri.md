# A pattern such as `*worker*` no longer admitted a certificate by its URI

**Showed.** A follower named `spiffe://a.test/ns/worker/2` was refused. dea0d410 admitted it.

**Found by.** An outside check of fleets.

**Cause.** The fix that keeps `*.batch.example` from matching the end of a URI took every pattern with no `:` or `/` for one about hosts.

**Fix.** A pattern that ends in `*` fixes no domain, so it matches URIs again.

**Test.** `TestAPatternForHostsAdmitsNoURI`, whose row for `spiffe*` had asserted the bug.
