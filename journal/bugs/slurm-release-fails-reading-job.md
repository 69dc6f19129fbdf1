# A release that came while a node read failed its Slurm job

**Showed.** The node's peer ended with `the dataset changed in the vault`, and nothing was staged again.

**Found by.** A tester of the connectors, on Slurm 22.05.

**Cause.** The script knew a split only by peers that were done or waiting.

**Fix.** A peer that ends with those words counts as a split. Looking for them in a `failed` event was tried first, but `get` prints none for such an error.

**Cost.** The peers' log is also kept in a temporary file.

**Test.** `TestASlurmJobStagesAgainIfAReleaseComesWhileANodeReads` fails without the fix, under stand-ins. The finder's case was run again on real Slurm.
