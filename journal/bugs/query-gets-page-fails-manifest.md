# A server that refused the query with a web page failed every manifest

**Found by** a model tester of [caddy-hides-nginx-cache](caddy-hides-nginx-cache.md), whose fix caused it.

**How it showed.** The URL of `--checksums` or `--seal` was signed, and its server answered any other query with a login page. Every run failed, and blamed the manifest.

**Cause.** A manifest is always asked for with `mete-fresh` first, and only an error status counted as a refusal of that.

**Fix.** If the answer is a web page that was not asked for, mete asks for the plain URL. That answer counts only if it is no page and shows no sign of a cache,
because a vault in maintenance behind a cache would otherwise let the last list pass. So a server that names nginx and refuses with a page still needs `--trust-cache`.

**Cost.** One more request wherever the query gets a page.

**Test.** `TestAManifestIsFetchedPastACache` and `TestAPageLetsNoCachedListPass` in internal/resolve.
