# A rename opened a closed file, unless the versions shared it by a hard link

**Showed.** The operator closed `d/table`, and a release renamed it. On an agent that was root, had `--prepare` or cloned files, the new name had mode 644.

**Found by.** A model tester.

**Cause.** What the file was denied was read from the staged inode, and a copy has a new file's access.

**Fix.** A new file is limited by any more closed file that the release has withdrawn, if that has its size and the same 64 KiB at its start, middle and end.
How the bytes came is not on record after a restart, and a whole comparison would read large files under the lock of the overrides. A false match only closes a file. Nothing is read unless such a file exists.

**Test.** `TestARenamedFileBringsNoGrantAlongAndIsOpenedToNobody`, and `TestAnotherFileOfTheSizeOfAClosedOneIsOpen`.
