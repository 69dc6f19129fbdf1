# A new seed, roster or release had get replace a copy of unchanged data

**Showed.** `deploy/stage.sbatch` draws a seed for each job. A second job on the same data emptied the folder under a running analysis, or was
refused for an index that lay in the copy. So did the first run after the upgrade from 0790001.

**Found by.** A tester of operations, after seeds were added.

**Cause.** All three are part of a job's name, and a new job published a new tree.

**Fix.** A finished copy is opened under the name that it was finished under, if the two jobs have the same files and pieces, and each is content
with what the other settled (`node/guest.go`). The new job's farewells go into one note, and not into the journal, which would grow with every seed.
An agent does so only for a new seed.

**Cost.** A peer that was killed lost those farewells, [until they were saved at each sync](killed-guest-never-exits.md).

**Test.** `TestANewSeedAloneLeavesACopyWhereItIs`, which was refused with the change taken out, `TestANewRosterOrReleaseLeavesACopyWhereItIs` and
`TestOnlyJobsOfTheSamePiecesAndTrustAreInterchangeable`.

**Left.** As in 0790001, the tree is replaced under another rule or declaration, if a fleet of another size cuts other pieces, and under a new roster
if it rests on votes: that roster may be there to be rid of liars.
That breaks no promise, as it is then another job, and the swap is atomic.
