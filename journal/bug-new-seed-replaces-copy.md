# A new seed had get replace a copy of unchanged data

**Showed.** `deploy/stage.sbatch` draws a seed for each job. A second job on the same data emptied the folder under a running analysis, or
was refused for an index that lay in the copy.

**Found by.** A tester of operations, after seeds were added.

**Cause.** The seed is part of a job's name, and a new job publishes a new tree.

**Fix.** A finished copy is opened under the name that it was finished under, if only the seed differs. The new job's farewells go into one
note, and not into the journal, which would grow with every seed.

**Cost.** None.

**Test.** `TestANewSeedAloneLeavesACopyWhereItIs`. The tester's check showed the bug before, and for a new seed no longer does.

**Left.** A new roster or a new version of the protocol is still a new job that replaces the tree, as in 0790001.
