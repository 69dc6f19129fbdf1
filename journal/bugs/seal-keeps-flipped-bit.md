# A bit that flipped on its way to `mete seal` was sealed in

**Showed.** One answer to `mete seal` was damaged. It wrote a seal that the data does not match, though the vault gave a sum. Every peer would
blame that seal, and `--reuse` would carry the hash into the next.

**Found by.** Reading the code, and then the test below.

**Cause.** It read once, and checked nothing.

**Fix.** Each file is held to the vault's sum. One with none is read twice, under the same `--read-twice` as a peer's. If either fails, no seal is written.

**Cost.** Twice the publisher's bill for files with no sum, over plain HTTP from another machine. One `HEAD` for each small S3 object that is read.
A seal of 0790001's that has a wrong hash must be made once without `--reuse`.

**Test.** `TestAFlippedBitIsNotSealedIn`, in which the seal is written if the check is taken out.
