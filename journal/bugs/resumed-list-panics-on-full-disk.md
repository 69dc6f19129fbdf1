# A resumed list panicked on a full disk

**Showed.** A node was stopped while a peer sent it the list of files. Its next run, with no sender and a full btrfs, panicked.

**Found by.** A model tester.

**Cause.** When a write fails, the bytes move to a buffer whose capacity is the list's size. That size is zero until a sender gives it.

**Fix.** The capacity is never less than what has been written.

**Test.** `TestAResumedTransferEndsOnADiskThatRefusesWrites`.
