# A copy that was moved or touched in mid-sync was set aside whole

**Showed.** After a move to a larger disk during a second night, all of last night's files were left in `ref.set-aside-1`.

**Found by.** An outside test of 0790001.

**Cause.** Files with new stamps were held against their hashes only once, when the new job was first opened.

**Fix.** That is now done just before the new copy is published, by the record that was put by.

**Cost.** Publishing waits while touched files are hashed. A touch in the moment after that still sets a file aside.

**Test.** `TestACopyThatIsMovedOrTouchedInMidSyncIsNotSetAside`. Both cases fail on 0790001.
