# A small file that had rotted in a twin was bought again

**Showed.** With no seal, five changed files of 10 chunks cost an agent 18, although `current` had the rotten file, sound.

**Found by.** A model tester.

**Cause.** The import takes a twin's files unread. One that then failed its root was looked for in older copies only under a seal.

**Fix.** A kept file of a pack that fails its root is looked for in the other finished copies on the disk, before it is bought.

**Test.** `TestASmallFileThatHasRottedInTheTwinIsTakenFromTheVersionInUse`.
