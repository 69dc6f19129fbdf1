# A chmod in current opened the older versions too

**Showed.** After `chmod -R u+w` on `current`, a write there changed a held older version.

**Found by.** A model tester.

**Cause.** Versions share inodes, and nothing parted a file that had been opened.

**Fix.** The look that records the change gives the version in use its own copy, and closes the shared inode again. With no room it closes the file in both.

**Test.** `TestAFileThatIsOpenedInTheVersionInUseStaysClosedInTheOthers`.
