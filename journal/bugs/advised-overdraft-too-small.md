# The advised `--overdraft` was too small

**Showed.** A peer whose copy was deleted after the fleet had left advised `--overdraft 320`. With that it stopped at 90%, and advised the same again.

**Found by.** An outside test of 0790001.

**Cause.** It advised the size of the dataset, but the flag is held against all that any run of the job has read.

**Fix.** It advises what it has spent plus what it lacks.

**Cost.** None. Reads that are cut in the next run use the overdraft up too; that run then advises more.

**Test.** `TestTheAdvisedOverdraftIsEnough` follows the advice. It fails with the old number.
