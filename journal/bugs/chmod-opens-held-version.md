# A chmod in current opened the older versions too

**Showed.** After `chmod -R u+w` on `current`, a write there changed a held older version.

**Found by.** A model tester.

**Cause.** Versions share inodes, and nothing parted a file that had been opened.

**Fix.** The look that records the change gives the version in use its own copy, and closes the shared inode again. With [too little room](grant-fills-disk-and-lapses.md) it takes only the write bits back.

**Test.** `TestAFileThatIsOpenedInTheVersionInUseStaysClosedInTheOthers`.
