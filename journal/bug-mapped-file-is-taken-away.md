# The last pass took a sound file out of the output

**Showed.** On ext4 with `data=journal`, with the file mapped by an analysis and no room for a second copy, a rerun of `get` left the output
without that file for the whole pass.

**Found by.** A tester of operations, on the first form of the last pass. 0790001 did not have it.

**Cause.** That disk has no direct reads, and mapped pages can't be evicted, so the pass copies such a file. The copying was a repair's,
which with no room moves the file itself to the stage.

**Fix.** Only a file that is damaged is ever moved so. With no room the run fails, says why, and leaves the file in place.

**Cost.** Such a run fails though its copy may be exact. With room, the file is still replaced, atomically and by the same bytes. The
tester's check wants neither, and so still fails.

**Test.** `TestASoundFileThatIsMappedNeverLeavesTheOutput` failed before the fix. `TestASoundFileThatIsMappedNeedsNoRoom` shows what is left, and is
expected to fail.

**Tried.** We know of no way, short of reading the block device as root, to learn what that disk holds under a mapped page. The other choice
is to say `done` of bytes that were not read, which is the bug that the pass is for.
