# A fleet that failed a right hash through a stale cache fails again after the purge (open)

**Showed.** Three members with liars declared read through one stale cache, and failed the SHA-256. After the purge, each rerun failed at once, and read nothing.

**Found by.** A model tester, on the core under faults. dea0d410 has it too.

**Cause.** What a quorum has read alike is settled and saved, so the next run finds the same verdict on its disk.

**Left.** No mend was built. The rerun sees just what it sees after a wrong hash, and only a new read of a saved chunk can tell the two apart. One flipped bit can be in any chunk, so the fleet would buy the file again at each retry of a wrong hash.
The error says to give a new `--seed` once the cause is mended, and the fleet then finishes.

**Test.** `TestTheSameCommandFinishesOnceASharedCacheIsPurged` is expected to fail. It also shows that way on.
