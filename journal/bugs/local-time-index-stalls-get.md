# A sound nginx that lists in local time made each look sleep for minutes

**Showed.** With `autoindex_localtime on` and no cache, a `get` took 243 s in place of 1 s.

**Found by.** A model tester, at 7498287f.

**Cause.** A look [waited out `open_file_cache`](open-file-cache-passes-for-zone.md) if any file's shown time was the present in UTC. That is so for each file that is as old as the zone's offset.

**Fix.** The wait is gone. It caught only a folder whose files had all kept their sizes and moved by one zone's offset, and only for a cache of short life.

**Tried.** To wait only if no older file bears out the offset would still stall a sound tree that was uploaded at one go.

**Test.** `TestAnOpenFileCacheDoesNotPassForATimeZone`, in the case of a file that is as old as its offset.
