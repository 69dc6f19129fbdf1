# After a failed checksum, two members that were still stale failed five sound ones

**Showed.** Seven members, of which two may lie, failed through a stale cache. It was purged for all but two. In 5 of 8 fleets the five sound ones then blamed the checksum, though none had read the piece.

**Found by.** A model tester, in 2b2c2452. No release had it.

**Cause.** In a job that [began afresh](../beginning-afresh.md), two votes gave a piece its old quorum back, however many members might lie.

**Fix.** That change was undone. Such a fleet [needs a new seed](purged-cache-still-fails-fleet.md) again, as its error says.

**Test.** `TestTheSameCommandFinishesOnceASharedCacheIsPurged` shows the way on.
