# A seal's reads were not held to --max-reads

**Showed.** Under the direct rule, a peer with `--max-reads 10` was billed 33 chunks: the seal's trailer and table.

**Found by.** An outside test of 0790001.

**Cause.** Those are read before the job begins. They were counted, but against no ceiling.

**Fix.** Each is charged first, together with the reads of an unfinished job on the same data, running or not (`node/meter.go`). At the
ceiling a trailer that was kept is used again. Otherwise the run [waits](late-seal-fails-capped-get.md), and names the flag. New data starts a new count.

**Cost.** A peer at its ceiling does not notice a new seal that has the old one's ETag, until the ceiling is raised.

**Test.** `TestASealsTableIsHeldToMaxReads` and `TestANewSealsTrailerIsHeldToMaxReads`. Both fail on 0790001.
