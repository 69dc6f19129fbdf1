# On btrfs one flipped bit made every later run fail

**Showed.** With a bit flipped in a file's last block, across the edge of a piece, or in the journal, every run exited with "input/output
error".

**Found by.** An outside test of 0790001.

**Cause.** btrfs refuses to read a block that fails its own check. To write part of a block the kernel must read the rest, so the repair
failed too. The journal's reader gave up at the first error.

**Fix.** A write that fails so first has the page cache let go of its surroundings, and then replaces that whole block. The journal's reader
passes over a block that keeps failing, once an earlier run could not read it either.

**Cost.** A bad block in the journal fails one run, since an outage looks the same.

**Test.** `TestABlockThatStaysUnreadableIsReplaced` and `TestABadBlockInAnUnfinishedJournalCostsNoPiece` each fail with that error when
their half of the fix is taken out.

**Tried.** Replacing the block alone. A tester of this fix found that four copies in eight still never took a new version: the cache reads up
to 2 MiB as one, so rot seven blocks away failed the write (`TestRotInALargeFolioFailsNoWrite`).
