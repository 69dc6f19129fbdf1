# A cache that kept Apache's weak ETag had a sound file refused

**Found by** a model tester, on web servers and caches.

**How it showed.** A request reached a file in the second in which it was written, and nginx's cache kept the answer. Each `get` then failed with "a cache serves another version". e4c7020e did not have this.

**Cause.** Apache's ETag is weak for that second. The file was given a version made of its time, which differed from the strong ETag past the cache.

**Fix.** Only a cache gives such a tag once the second is over. So the `HEAD` is repeated under a `mete-job` query that is made from the tag, and the file is read under that query too.
The two tags do not count as equal, because the weak answer may hold an earlier write of the same second.

**Cost.** The cache fetches such a file once more, for the whole fleet.

**Test.** `TestAFileWhoseHeadCannotBeCurrentIsFoundAndReadPastTheCache` in internal/source/web.
