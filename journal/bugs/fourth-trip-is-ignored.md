# A write during a file's fourth reading was ignored

**Showed.** Harmless opens used up the rounds, and a real write then passed.

**Found by.** A model tester, on the disk.

**Cause.** The fourth round ended with no check of the tripwires.

**Fix.** A pass succeeds only after a quiet check. After three trips of a file only its inode, size and mtime count, and the seventh trip is an error.

**Cost.** A disk whose stamps always move now gives an error.

**Test.** `TestAWriteCountsHoweverOftenItsFileWasTouchedBefore`.
