# An agent never saw a hidden marker where nginx redirects files to signed URLs

**Showed.** nginx listed the tree, and redirected each file to a store that refuses any further parameter, as S3 does. `agent --marker .done` waited for ever.

**Found by.** A tester of the mend under Kin in [marker-minds-fresh-query](marker-minds-fresh-query.md), which caused it.

**Cause.** `mete-fresh` follows each redirect, and spoilt the signature. The plain name's answer was then refused, since nginx had made the redirect and might have kept it.

**Fix.** The refused request had the parameter at every step, so its redirects were the vault's own. If it ended at the same host and path as the plain one, that URL is asked again without the parameter, and that answer must come from no cache.
At first the two URLs were only compared, which [took half an upload](canonical-trusts-kept-redirect.md).

**Cost.** One more `HEAD` on such a server. A cache that ignores the query can keep such a redirect, as it can [a marker](cached-marker-outlasts-removal.md).
If the store is nginx too, gives an `Age`, or answers the parameter with 404, the agent still needs `--trust-cache`.

**Test.** `TestAMarkerIsSeenBehindASignedRedirect` fails without the fix. Its other cases hold that a kept redirect, or a cache at the store, vouches for nothing.
