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

**Tried.** On such a disk, with another process mapping a file of 1 MiB, none of these took one page out of the cache: `POSIX_FADV_DONTNEED`, `MADV_PAGEOUT` on
a mapping of our own, and writing the same bytes again with `O_DIRECT`. A read with `O_DIRECT` read no sector, and the file's owner may not change its `j` attribute.
That leaves reading the block device, or paging out the other program, and both need privileges that mete should not have. The other choice
is to say `done` of bytes that were not read, which is the bug that the pass is for.
