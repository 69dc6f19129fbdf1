# After a stale cache, a tree's rerun blamed a sound hash again

**Showed.** A peer had read a tree through a stale cache, and was run again once that was right. In 12 of 30 such reruns it blamed a hash once more, and once five times in a row. A single file never did.

**Found by.** A tester of the core, who tried the fix of [stale-cache-convicts-peer](stale-cache-convicts-peer.md).

**Cause.** False convictions count as votes in every file, but a failing file looked only into those that rested on its own pieces. So one file was blamed while the read that would pardon everyone
was still under way in another. A conviction that rested on one chunk of a file that then matched was never looked into, and failed every rerun.

**Fix.** Where every file has a hash, none is blamed while a conviction rests on a file that has neither matched nor had those pieces read again.
In a file that has matched, what the peer said of the chunk is held against the disk, and all are pardoned if it was false.

In 150 simulated nights the first rerun blamed a hash 28 times, and now does once. That one was not traced; its next run finished.

**Cost.** No read. If a hash is wrong and liars have been convicted, the blame waits for those other files. In 400 simulated nights of that kind it came 4 s later at most.

**Tried.** To count a file's votes afresh after every pardon, not once in a run. As many reruns failed, so it was left out.

**Test.** `TestARerunAfterAStaleCacheBlamesNoHashOfATree`.

**Since then.** This fix is gone, as convicts [no longer count as votes](../misled-peers.md) in such a job. The test stays.
