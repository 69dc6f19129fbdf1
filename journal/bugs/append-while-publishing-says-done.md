# An append during publishing stayed in the copy

**Showed.** `done` was said of a file with 8,023 bytes for 8,000.

**Found by.** A model tester, on the disk.

**Cause.** Lengths were compared only before the move.

**Fix.** `moveUntilRight` checks each type and length after the move, and publishes again if one differs.

**Cost.** One `lstat` for each empty file, folder and link.

**Test.** `TestDoneIsSaidOnlyOfTheDataset`.
