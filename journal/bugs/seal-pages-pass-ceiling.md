# A seal's table that came page by page let a peer pass its ceiling

**Showed.** 200 peers on a second night under a seal. A schedule that handed one peer the table a page at a time made it read 611 chunks,
where the ceiling was 305.

**Found by.** An outside test of 0790001.

**Cause.** With an older copy on the disk, a piece did not count as missing until its page had come. So the set that the gate counts debtors
over grew again with each page, and the gate opened deep each time. The ceiling supposes that it only shrinks.

**Fix.** The gate counts a piece that still waits for its page, though it is not read yet. The table has a gate of its own, so nothing waits
in a circle.

**Cost.** The gate opens later while pages are missing.

**Test.** `TestATableThatComesPageByPageKeepsTheCeiling`. On 0790001 the peer read 449 chunks, where the ceiling is 202.
