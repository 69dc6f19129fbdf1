# Files with one size and one mtime each took a new connection

**Showed.** With 900 such files on nginx, and 64 ports for each node, no node finished in 45 s.

**Found by.** A model tester.

**Cause.** Their answers to `HEAD` are identical, and each was taken for a [repeated answer](../repeated-answers.md). And no connection carried the same range of two of them.

**Fix.** While identical answers keep coming, `HEAD`s go on at most 16 lanes, where a twin request shows that an answer is no copy. That doubles those requests. The twin asks for a 304, since nginx hangs up after a 412.
A file with a trusted hash is read on any connection, as a sealed one is. If a broken server repeats the answer for a file of over 16 KiB, the hash must now find that, as it finds a damaged read.

**Left.** Reads of such files with no hash still take a connection each. Two identical files cannot be told from a repeated answer without a second read, which would pass the ceiling on reads.
A twin request would do, but the whole range would have to be held back until that is answered.
That was weighed again, and not built. It could cover only ranges that fit in memory, so larger shards would still stall. It would also hold all such reads to 16 at a time, with or without a NAT,
and a twin that fails would waste a read that the ceiling has no room for.

**Test.** `TestFilesWithOneSizeAndTimeShareConnections`. `TestUnhashedFilesWithOneSizeAndTimeShareConnections` is expected to fail.
