# Peers behind a stale cache are taken for liars, and may not finish (open)

**Showed.** Two of seven agents under the checksum rule read old bytes under the kept ETag for 25 s. The other five convicted them, and finished. In six runs of seven the two were not done at 100 s, long after the cache was right.
Under `get` they mostly failed with "more than 2 peers lie", and a rerun was not done in 15 s. No wrong copy was seen.

**Found by.** A tester of [early-checksums-stick](bug-early-checksums-stick.md).

**Cause.** A peer signs what it has read, and its own reads decide its disputes. So it is convicted, and convicts those who read the truth. Why a rerun stays unfinished was not traced.

**Fix.** None. To the others, a signed claim of bytes that the vault does not hold is just what a liar sends, and a signature must stand. A second read gets the cache's bytes again.
Give each version a new ETag.

**Tried.** A job under a new name for those that had failed. That [stranded them](bug-early-checksums-stick.md), and was undone.

**Test.** `TestAPeerBehindAStaleCacheIsNotTakenForALiar` is expected to fail. It shows the conviction, and not the wait that follows.
