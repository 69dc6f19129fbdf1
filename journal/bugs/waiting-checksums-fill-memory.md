# Each checksum that waited for its turn had a goroutine

**Showed.** With 50,000 files the stacks took 200 MB, and the peer 335 MiB, where 256 are promised.

**Found by.** A developer of [the work that did not land](../unlanded-work.md), whose figures those are. Here three peers with 50,000 files of 2 kB peaked at 184 MiB before the fix, so that night did not show it.

**Cause.** The core may ask for a hash of every file at once. Four ran at a time, but the rest waited as goroutines.

**Fix.** They wait in a queue.

**Cost.** None.

**Test.** `TestChecksumsThatWaitTakeNoGoroutines` counts about one goroutine for each of its 5,000 checksums with the fix taken out.
