# The pages that a run leaves in the page cache

**Problem.** The rebuilt last pass read only the disk. With a wrong cached page over a right disk, `get` reported
`done`, where 5224fb4 refused, and `TestADiskThatKeepsLosingAPieceEndsTheRun` had lost its case `read` to match. Put
back, that case failed with "the copy was published". Packed files were also never evicted, so a large tree of small
files filled the cache.

**Options.**

1. Evict everything after the pass has read it. Not built. Eviction is only a hint, which a mapped page ignores, so
   this proves nothing, and the old case could not pass. A finished peer would also serve slower ones from a cold cache.
2. Read every piece back through the cache, as 5224fb4 did. Not built. For files that are written by direct I/O, or
   evicted already, that is a second read of the disk, and it fills the cache.
3. Compare with the disk only what is cached. Chosen. `cachestat`, or `mincore` before Linux 6.5, says whether any of
   a range is. A page that differs is evicted and read again, and only if it still differs is the piece lost.

Only files on the stage that have one name are compared. An unchanged file keeps its readers' pages, unchecked, as in
5224fb4. On tmpfs there is nothing to compare or evict.

Evicting packs in the last pass would come too late, with the cache already full. So they join the queue that large
files use, which keeps the newest 256 MiB, and each sync now evicts in parallel. The queue counts bytes, not pages,
so tiny files keep more than that cached.

**Tests.** The case `read` is back unchanged, beside `read and stored`. New are
`TestAWrongCachedPageIsEvictedBeforeDone`, `TestEachFileOfAPackIsComparedWithItsCachedPages`,
`TestAPackIsEvictedOnceNewerPiecesFillTheCache` and `TestOnlyCachedPagesOfAFileWithOneNameAreComparedOrEvicted`.

**Cost.** Both changes together, on a busy machine, with ext4 on a loop device in memory. They were not timed apart.

| | Before | After |
|---|---|---|
| `bench/many-files.sh`, first night, 100,000 files, three peers on seven cores | 22.7, 15.8, 16.5 s | 18.8, 17.4, 17.2 s |
| Its processor seconds | 83.0, 71.7, 75.2 | 79.7, 77.0, 78.0 |
| One node, 25,000 files of 32 KiB, one run | 2.3 s, 7.0 processor s | 2.9 s, 7.3 processor s |
| Cached after that run, by `fincore` | 779 MiB | 255 MiB |
