# One bad block cost a megabyte

**Showed.** One unreadable block cost 120 chunks, where its piece has 12.

**Found by.** A model tester, on the disk.

**Cause.** The copy gave up the rest of its buffer after an error.

**Fix.** It goes on a block at a time, past the page cache.

**Cost.** The time has not been measured.

**Test.** `TestABadBlockCostsOnlyItsOwnPiece`. The case that showed the bug now passes.
