# A peer that was killed under a new seed forgot that its fleet had finished

**Showed.** Three peers ran again on unchanged data, with a new seed. Two left, and the third was killed as it lingered. Run again, it was done at once and
had not exited after 100 s. After SIGTERM in place of the kill it took 34 s.

**Found by.** A tester, as a lead. It was [a stated cost](new-seed-replaces-copy.md) of keeping the copy in place.

**Cause.** Such a job keeps the farewells in a note, which was written only when the node stopped. Nobody was left to tell them again.

**Fix.** Each sync writes the note if it has grown, as it does the journal of any other job. That run now exits after 35 s.

**Cost.** A small write twice a second, while farewells arrive.

**A limit.** If the disk has no room for the note the run goes on, since a finished copy needs none. A rerun when the fleet has left then needs a `--linger` to exit. That is the known issue
full-disk-loses-farewells, and it holds for farewells that find no room in a journal too. No mend is possible on a disk that takes no byte: the rerun then starts from the same state as a first run
under that seed, and sees the same refusals as one whose fleet is late. That one must stay, since a member that never finished is waited for. Stopping the run instead would only take a server away.

**Test.** `TestAGuestSavesWhatItHearsAtEachSync`, which failed before the fix. `TestAGuestOnAFullDiskKeepsItsFarewells` is expected to fail.

**Since then.** With [partners](../partners.md) the rerun names whom it waits for, and `--linger`. It is a safe stop.
