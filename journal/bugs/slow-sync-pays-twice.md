# While a sync was slow a peer read on, and a kill made it pay again for all of that

**Showed.** With syncs of 20 s and a kill after 15, 898 chunks of 1,305 were paid for again, though they were past the promised two seconds.

**Found by.** An outside test of 0790001.

**Cause.** Reads waited for writes, which the page cache takes at once, and not for syncs.

**Fix.** No read begins while a sync has been running for over a second. That alone still lost what was read in that second, and just before it.
So each piece that is read is also jotted down at once, in a log that is never synced (`store/jot.go`). A kill leaves that and the piece in the
page cache. The next run checks the bytes against the jotted root, and does not pay for them again. Spot checks, and reads that are still under way, are jotted down with their bytes.

**Cost.** On a disk whose syncs always take longer than a second, the vault is read for only one second of each.
A tester measured a night of 15 s: it took 61 s with syncs of 10 s, and 152 s with syncs of 25 s, and the bill rose by 5 to 8%. One small write for each piece that is read.

**Test.** `TestNoReadBeginsWhileASyncLags` fails with the wait taken out, and `TestAKillInASlowSyncCostsNoRead` with the jotting.
`TestWhatWasJottedOutlastsAKillBeforeAnySync` has each kind.

**Left.** A power cut in a slow sync costs those reads. No program avoids that. A chunk can't be synced before it has been served, and so billed. Cut the power after that and before the
sync ends, and a peer that is alone has nothing of the chunk, and must buy it again to finish. A program can only choose how much it has at stake. That is the known issue
slow-sync-loses-its-first-reads, and `TestAPowerCutInASlowSyncCostsNoRead` is expected to fail. Jottings serve only the same job. After such a kill the peer's
own count of reads may fall short of the bill, unless `--max-reads` is set.
