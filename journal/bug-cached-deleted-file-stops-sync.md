# A cache that still had a removed file stopped the sync (open in part)

**Found by** a model tester, on the sources. Release dea0d410 does not have it.

**How it showed.** A release removed a file from the tree and from `--checksums`. Behind a cache, `get` said that the list might be cut short.

**Cause.** The guard against cut lists asked the cache whether the file was still served.

**Fix.** Before it refuses, the guard asks again past any cache that the listing has bypassed.

**Cost.** If the list really is cut, a cache may fetch one hidden file whole at each look.

**Left.** The refusal lasts until the cache lets go if that cannot be bypassed, or under `--files-from-checksums`, which lists nothing.
Such a file looks just like a hidden one. The error names the way on.

**Test.** `TestAFileThatOnlyACacheStillServesIsGone` in internal/fleettest. `TestAFileMayLeaveItsManifestWhileACacheServesIt` is expected to fail.
