# A cache that still had a removed file stopped the sync

**Found by** a model tester, on the sources. Release dea0d410 does not have it.

**How it showed.** A release removed a file from the tree and from `--checksums`. Behind a cache, `get` said that the list might be cut short.

**Cause.** The guard against cut lists asked the cache whether the file was still served.

**Fix.** Before it refuses, the guard asks again past any cache that the listing has bypassed.

**Cost.** If the list really is cut, a cache may fetch one hidden file whole at each look.

**Under `--files-from-checksums`** no listing has shown that the server takes the query, and one that does not may answer 404 for any file.
So the dropped file counts as gone only if a file of the release is found with the query. Both requests are made only on the way to a refusal.

**A stated limit.** If the cache cannot be bypassed, the refusal lasts until it lets go. Such a file looks just like one that a cut list has lost.

**Tests.** `TestAFileThatOnlyACacheStillServesIsGone`, `TestAFileMayLeaveItsManifestWhileACacheServesIt` and
`TestAServerThatMindsQueriesLetsNoCutListDropAFile` in internal/fleettest.
