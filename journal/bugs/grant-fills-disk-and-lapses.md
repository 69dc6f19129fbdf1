# A recursive grant filled the disk, and half of it was lost

**Showed.** With no room for a second copy, `chmod -R o+rX current` held for five files of ten, also in later versions, and the next sync deleted a kept version.

**Found by.** A model tester.

**Cause.** The agent copied shared files until the disk was full, and silently closed the rest again.

**Fix.** It copies only if all the copies take at most half of the free room. Otherwise the files stay shared and open in every version, as in e4c7020e, and each version's grants record that. This exposes only bytes that the operator has just opened. Write bits are still taken back, with an error in the log.
To close the top of each older version was rejected, since it would cut off the jobs that hold one.

**Test.** `TestAGrantHoldsOnADiskWithNoRoomToSpareForCopies`.
