# Behind Apache's proxy, an empty file failed every sync

**Found by** a model tester, on web servers and caches.

**How it showed.** Apache's `mod_proxy` stood before nginx or lighttpd. One empty file failed the tree with "its answer to HEAD has no Content-Length".

**Cause.** Apache drops a length of 0 from the answer to a `HEAD`. mete allowed for that only if the ETag was Apache's own.

**Fix.** If an answer offers ranges but has no length, mete asks for the first byte, whatever the ETag.

**Cost.** A server that gives no length for a file with bytes is asked for one byte before it is refused.

**Test.** `TestAProxyMayDropTheLengthOfAnEmptyFile` in internal/source/web.
