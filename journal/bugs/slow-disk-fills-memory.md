# When the disk was slow, the backstop read on and kept all of it in memory

**Showed.** Under the direct rule, with 5 ms added to each write, a peer took 2.7 GB in 16 s.

**Found by.** An outside test of 0790001.

**Cause.** Only the fast path waited for the disk.

**Fix.** The budget, which every read of a piece passes, has no room while 16 MiB or 64 pieces wait for the disk. The backstop goes on as
soon as one of them is written.

**Cost.** With pieces of megabytes, own reads also wait behind neighbours' pieces that are being written.

**Test.** `TestReadingWaitsForASlowDisk` fails with the fix taken out: 300 pieces are read while the disk takes none.
