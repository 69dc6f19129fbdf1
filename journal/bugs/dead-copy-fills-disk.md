# A new job reserved its room before the dead one gave any back

**Showed.** With one large file and room for one and a half copies, every run after a new version, or a new seed, ended in a
full disk.

**Found by.** An outside test of 0790001.

**Cause.** Opening the store reserved the whole file, before anything could be linked or removed.

**Fix.** Opening reserves nothing; a file is reserved before its first piece is paid for. When the disk is full, files of
unfinished jobs that the job at work does not use are removed, the emptiest first, and it is tried again.

**Cost.** A full disk shows at the first piece, and no longer as the store is opened. So `TestSyncResumesOnceThereIsSpace`
now calls `MakeRoom` before it fills the disk; what it asserts is as it was.

**Test.** `TestOpeningAJobTakesNoRoomForItsFile` fails on 0790001. `TestDeadJobsGiveUpTheirRoomWhenTheDiskIsFull` and
`TestDeadJobsKeepAtMostTwoCopies` fail if nothing is removed.
