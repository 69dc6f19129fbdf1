# Rot that the operator had mended came back in a later release

**Showed.** On XFS under `--fresh`, a rotten file of the version in use was restored from a backup. A later release had the rot again.

**Found by** a model tester.

**Cause.** The twin was a clone, and borrowed the published file's checks. The scrub renewed those by reading the restored file, which had new blocks.

**Fix.** After each read, the scrub looks whether the file still has its mark. If not, the piece has no check to hand on.

**Test.** `TestALaterNightReadsOnlyWhatNoYoungCheckCovers`, for a file that a copy has replaced. It uses a hard link in place of a clone.
