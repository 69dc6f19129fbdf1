# A kill in a slow sync, and then a wrong command, cost what had only been jotted down

**Showed.** `TestAWeekOfAnOperatorsMishapsBreaksNoPromise` broke `paid-once` whenever an early sync took three seconds. The test was right. After a wrong command, chunks that had been read alike twice were also read a third time.

**Found by.** A tester of the handover.

**Cause.** A job was put by without its jottings, and [when it came back](wrong-command-drops-paid.md) it took its parts without the record of their second reads.

**Fix.** The jottings are put by too, and a file that has only jotted pieces no longer counts as empty. The job that comes back jots them again, with the bytes of any whole piece that still has its root, so they count for no more than after a restart. It keeps the record of second reads.

**Cost.** The jottings stay on disk until a job publishes.

**Test.** `TestAJobThatComesBackHasWhatItHadJotted` and `TestAJobThatComesBackKnowsWhatItHadReadAlike` fail without the fix.

**Since.** [unread-jotting-is-rebought](unread-jotting-is-rebought.md).
