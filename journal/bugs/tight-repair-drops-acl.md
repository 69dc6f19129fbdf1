# A repair with no room for a second copy dropped the access list

**Showed.** One user was shut out of a file, which then rotted on a disk with no room for a copy of it. After the repair that user could read it.

**Found by.** A tester of operations.

**Cause.** With no room, the file itself is moved to the stage. Nothing was then at the output to take its access from, so it counted as new.

**Fix.** Its access is noted durably before it moves, in the state's folder `access`. Whichever job publishes next goes by that, and removes it.

**Cost.** Such a repair needs room for that note.

**Tried.** The folder was first called `taken`, which is the name by which a `get` is told to give way, and which the next one removes. On paper, knowing the file by its inode. A deleted file's number is soon used again, and the owner's write bit would have stayed on.

**Test.** `TestARepairWithNoRoomForACopyKeepsTheFilesAccess` fails without the fix.
