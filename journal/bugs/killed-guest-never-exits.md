# A peer that was killed under a new seed forgot that its fleet had finished

**Showed.** Three peers ran again on unchanged data, with a new seed. Two left, and the third was killed as it lingered. Run again, it was done at once and
had not exited after 100 s. After SIGTERM in place of the kill it took 34 s.

**Found by.** A tester, as a lead. It was [a stated cost](new-seed-replaces-copy.md) of keeping the copy in place.

**Cause.** Such a job keeps the farewells in a note, which was written only when the node stopped. Nobody was left to tell them again.

**Fix.** Each sync writes the note if it has grown, as it does the journal of any other job. That run now exits after 35 s.

**Cost.** A small write twice a second, while farewells arrive.

**On a full disk** (full-disk-loses-farewells) the note, or a journal, had no room for the last farewells, and a rerun stayed for ever. Each member's job now begins by writing a file of 160 bytes for each member, and at least one block.
When a sync finds the disk full, the farewells and the records of waiting overwrite that file (node/farewells.go). From then on it is kept up to date, since a stale wait in it would outlast the journal's later word.
With four real members and a full tmpfs, the rerun now exits after 31 s. Before, it still waited at 50 s for a member that it did not know to have finished.

**A limit.** No mend is possible on a disk that takes no byte, as one that copies on write may. The rerun then sees the same as a run whose fleet is late, which must stay.

**Test.** `TestAGuestSavesWhatItHearsAtEachSync`, which failed before the fix. For the full disk, `TestAGuestOnAFullDiskKeepsItsFarewells`, which was expected to fail, and `TestASpareIsWrittenOnAFullDiskAndServesOnlyItsJob`.

**Since then.** With [partners](../partners.md) the rerun names whom it waits for, and `--linger`. It is a safe stop.
