# Entries of a failed sync were called saved

**Showed.** Some 250 saved chunks were gone after a failed write and a reboot.

**Found by.** A model tester, on the disk.

**Cause.** Linux keeps such pages in its cache as clean ones, and the next run read them there.

**Fix.** A log is evicted from the cache before it is read.

**Cost.** The time has not been measured.

**Test.** `TestEntriesOfAFailedSyncAreNotCalledSaved`. The case that showed the bug now passes.
