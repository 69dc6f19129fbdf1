# Anyone who could reach `--metrics` could end the sync

**Showed.** 4,300 idle callers took all of a peer's descriptors. 1,000 with long headers took it to 491 MiB.

**Found by.** An outside test of 0790001.

**Cause.** The server ran in the peer's process, and bounded neither its connections nor, closely enough, their headers.

**Fix.** It holds 64 connections, and hangs up on the longest unused to take another. Headers end at 8 KB.

**Cost.** A flood can cut off a scrape, but no longer the sync.

**Test.** `TestIdleCallersAreFewAndBlockNoScrape` and `TestLongHeadersAreRefused` fail on 0790001.

**Tried.** Accepting no more than 32 connections. Idle callers then blocked every scrape.
