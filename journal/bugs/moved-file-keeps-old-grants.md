# A renamed file kept what the overrides gave its old name

**Showed.** A release moved a file out of a folder that an override had opened. The file stayed open, with all the later bytes of its new name, even once that line was removed.

**Found by.** A model tester.

**Cause.** A new name took the access of its staged inode for what the umask gives. A renamed file's inode is the last version's.

**Fix.** A new name starts from the access of a file that is made for the purpose. If that, with the overrides, would let in somebody whom the file kept out, it gets only what both allow.

**Left.** A file that is moved out of a closed folder stays closed with no line to say why, until a `chmod` opens it. Names that an earlier release has opened in this way stay open.

**Test.** `TestARenamedFileBringsNoGrantAlongAndIsOpenedToNobody`.
