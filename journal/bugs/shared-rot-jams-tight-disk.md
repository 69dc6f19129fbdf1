# Rot in a file that versions share stopped every release on a tight disk

**Showed.** One bit of a 20 MB file rotted on a 32 MB disk. The repair, and each later release, failed with "the disk is full", and the wrong byte stayed. The documents said that such a file is mended where it is.

**Found by.** A tester of operations. 0790001 has it too.

**Cause.** A file with a second name is copied before it is written to. An agent's versions share unchanged files by hard links, and so do a `get`'s old copy and its new one.

**Fix.** The error names the file, and the way on: delete its other names. The next try then mends it in place, and read 240 kB of the 20 MB.

**Tried.** Writing through the link when the copy does not fit. That mended the byte, but the agent then failed every later release with "a file was copied, and has yet to be checked".
Nor is it safe: the store opens a file before it knows what will be written, and writes pieces that are still provisional, so a liar's bytes could reach the version in use.
On paper, having mete delete the other names. Readers would then miss a file for a whole sync, and kept versions for good. That is left to the operator.

**Left.** Until then, or until there is room, no release is taken. `TestASharedFileIsMendedWithNoRoomForACopy` is expected to fail.

**Test.** `TestASharedFileWithNoRoomForACopyNamesTheWayOn` fails without the fix.
