# Behind a balancer that chooses by the URL, a sound seal was taken for a cache's

**Found by** a model tester of [cached-seal-outlasts-kept-etag](cached-seal-outlasts-kept-etag.md), whose fix caused it.

**How it showed.** Two servers had the same seal beside the data, under different times. About half of all runs failed with "a cache serves a seal that the vault no longer has".

**Cause.** The one request past the cache has a random query, so it went to a random server, and only the ETags were compared.

**Fix.** If the two seals have one size, and the first answer shows no sign of a cache, mete asks up to 24 more times. The seal counts once any answer to the query has its ETag.

**Cost.** A cache that gives no sign, and has an old seal of the same size, fetches the seal 25 times before the refusal. With four servers, one look in about 1,300 still fails.

**Left.** If the answers have an `Age` or name nginx, the first mismatch is still refused, since a stale seal is common there and each try would fetch it. The message names the ways on.
A comparison of the two trailers was weighed and not built: it needs a counted read that surely passes the cache, and reads fall back on the plain URL.

**Test.** `TestServersMayHaveOneSealUnderSeveralETags` in internal/resolve, which also marks what is left.
