# With `--checksums`, a stale cache's ETag failed the sync

**Showed.** A cache had the last release. `get --checksums` blamed the checksum, and the vault served four to nine copies.

**Found by.** A model tester, at 8665bb1a.

**Cause.** The job pinned the cache's ETag, so the vault answered each read with `mete-job` with 412.

**Fix.** A node whose job fails its checksums notes that listing in its state folder. A look that finds the same listing then asks again, with a query that is made from it and so is the same on every node.
If the versions differ, they make a new job, whose reads have that query too. `get` makes that look at once, and says `failed` only if it finds nothing new. An agent reports the failure and then looks.
The failure is the signal because every node reaches it, whereas only the readers of a file see the 412. After a 412, a file is no longer asked for with `mete-job`.

**Tried.** To drop the pin would not help where the size has changed, and would record new bytes under the old version. To ask past the cache in every look would cost each sound sync a second copy.

**Cost.** Such a fleet first reads the old bytes from the cache. The vault served 2.1 copies in the tester's case. A sync that does not fail costs nothing more.
If the checksum is simply wrong, the second look makes a cache fetch each file once more, for the whole fleet.
A `get` serves the failed job for 30 s at most. A node that has not failed by then, or that starts later, [looks past the cache when it meets the others](late-get-fails-on-cache.md).
A query that has not helped [is not used again](early-list-poisons-cache-bypass.md).

**Test.** `TestAFleetGetsPastACacheThatHasTheLastVersionOfASummedFile`. It replaces a test that expected the old job's own read to get the new bytes.
