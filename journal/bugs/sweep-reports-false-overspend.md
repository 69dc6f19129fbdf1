# The core and the simulator counted a mixed tree's pieces differently

**Showed.** `mete-lab sim --seed 960338 --fast-path hostile` failed its bound on reads by one chunk.

**Found by.** An outside test of 0790001.

**Cause.** The credit for a failed checksum grows with the number of pieces that liars could spoil. The core counted those that need a
quorum too, and the checker did not.

**Fix.** `budget.BadDepth` counts only pieces with a checksum. The checker is as it was.

**Cost.** None. The plan quotes a little less for such trees.

**Test.** `TestFilesWithNoHashDoNotDeepenTheCreditOfThoseWithOne`. Five of its jobs are over the bound on 0790001.
