# A rerun under a lagging listing blends two versions

**Found by** a model tester, on the latest fixes, with a mock store. Release dea0d410 blends in the first run.

**How it shows.** An object with no hash is overwritten under its ETag in mid-sync, and the listing keeps its old time. `get` fails.
The rerun says done, with a file that is neither version.

**Cause.** The time that an object was first served with is kept only in memory. The next process takes the new time for the first,
and keeps the old pieces.

**Still open.** No mend was tried. The served time must be saved with the pieces. Holding reads to the listed time instead would refuse
the stores that `TestAStoreMayListAnotherTimeThanItServes` stands for.

**Test.** `TestARerunUnderALaggingListingKeepsNoOldPieces` in internal/fleettest shows it.
