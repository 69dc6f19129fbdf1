# While a sync was slow a peer read on, and a kill made it pay again for all of that

**Showed.** With syncs of 20 s and a kill after 15, 898 chunks of 1,305 were paid for again, though they were past the promised two seconds.

**Found by.** An outside test of 0790001.

**Cause.** Reads waited for writes, which the page cache takes at once, and not for syncs.

**Fix.** No read begins while a sync has been running for over a second. **That bounds the loss, and does not end it:** a kill still costs
what was read in about the first second of that sync, and since the one before began. The rest is the known issue
slow-sync-loses-its-first-reads.

**Cost.** On a disk whose syncs always take longer than a second, the vault is read for only one second of each.

**Test.** `TestNoReadBeginsWhileASyncLags` fails with the wait taken out. `TestAKillInASlowSyncCostsNoRead` is expected to fail.

**Tried.** Nothing more was built. Against a power cut nothing can help, since no disk makes a chunk durable sooner than it syncs. Against a
kill, an unsynced note of each own read would.
