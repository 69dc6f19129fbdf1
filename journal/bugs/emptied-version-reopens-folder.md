# An emptied version came back with its private folders open

**Showed.** After `rm -r current/*` the agent fetched the version again, and `secret/` was 755, though it had been 700 there and in the version before.

**Found by.** A tester of [agent-misses-lost-folder](agent-misses-lost-folder.md).

**Cause.** The version's folder still stood, so permissions were taken from it, though it was empty.

**Fix.** What is put back into an emptied version takes them from the newest other version, as it does if the folder was deleted whole.

**Cost.** None in reads.

**Tried.** Doing so only in a repair, which changed nothing: an emptied output is published whole.

**Left.** mete keeps no record of a `chmod`. One that no kept version shows goes with what was deleted, and so does one on a folder that is deleted while others stay.
That breaks no promise: the copy that the new one must be no more open than is gone.

**Test.** `TestAnEmptiedVersionsFoldersComeBackAsPrivateAsInTheOneBefore` fails without the fix.
