# A dead job whose empty files had used up the inodes was never cleared away

**Showed.** A release had more empty files than the disk had inodes, and failed. So did every later one, with a full disk, under `get` and `agent`.

**Found by.** A tester of operations, as a way round [dead-copy-fills-disk](dead-copy-fills-disk.md).

**Cause.** Room was counted in bytes, so only files that had some were ever removed.

**Fix.** When the disk is full, the empty files, links and empty folders of unfinished earlier jobs go first. They hold nothing that was saved.

**Cost.** One more try, if it is bytes that are lacking.

**Left.** The job that does not fit keeps the inodes until another takes its place, as it does its bytes.
That breaks no promise: a full disk is an error, and what was saved must stay.

**Test.** `TestADeadJobGivesUpItsEmptyFilesFirst` fails without the fix.

**Second fix.** With just one inode free, the dead job was moved into `leaving`, and then `earlier` could not be made. No room was made from it there (one-inode-strands-agent, found by a tester of the store).
Now both folders are made before it moves. `TestAJobIsNotLeftHalfWayForWantOfAnInode` fails without that.
