# Behind an S3 gateway, a new seal went unread

**Showed.** Data and seal were overwritten with `cp` behind versitygw, which kept their ETags. Whenever the new seal had an earlier one's size, `get` exited with 0 on the earlier version, and an agent stayed on it or went back to it.

**Found by.** A model tester, at 6aa6a348.

**Cause.** A kept trailer was known by the seal's ETag and size, and read afresh only if that ETag was an mtime. The pointer and the list of checksums already had the right rule.

**Fix.** Outside AWS a seal has its time of writing, as any object does. That time is in the label of a kept trailer or marker, and in an agent's poll. Since two writes may share a second, each look reads the seal's end again, as on nginx.

**Cost.** On such stores each look reads a chunk or two of a seal that has not changed, and so does an agent's routine check. A repository's seals have their hashes for names, and cost nothing more.

**Test.** `TestASealThatKeepsItsETagIsReadAgain`.
