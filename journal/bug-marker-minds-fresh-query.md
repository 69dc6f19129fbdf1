# A hidden marker is never seen on a server whose files answer a query with 404 (open)

**Showed.** nginx took `mete-fresh` on folders, and answered any query on a file with 404. `agent --marker .done` said for good that the tree lacks its marker. Its copy stayed as it was.

**Found by.** A tester of [proxy-cache-keeps-hidden-marker](bug-proxy-cache-keeps-hidden-marker.md), whose fix caused it. That fix stays, as it keeps half an upload from being published.

**Cause.** A hidden marker is asked for with the query, and a 404 is believed.

**Fix.** None was built. To ask again without the query would believe the cache, which is the old bug. To try the query on a listed file would tell the two apart, but a cache
then fetches that whole file from the vault, and that is billed. A marker without a dot is in the listing, and is not affected.

**Test.** `TestAFileThatIsNotFoundWithAQueryIsAskedForWithout` is expected to fail.
