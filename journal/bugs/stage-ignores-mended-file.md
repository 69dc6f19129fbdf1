# `stage` did not notice a file that was mended under the same checksums

**Found by** a model, while it mended [sealed-stage-ignores-returned-data](sealed-stage-ignores-returned-data.md).

**How it showed.** A file failed `--checksums URL`, and was replaced by the right one. The hosts waited for 15 minutes, and failed.

**Cause.** They watched the list, and only such files as had failed a seal.

**Fix.** They also watch the version of the first file that fails its checksum.

**Cost.** One more `HEAD` at each look. A file that is mended between its last read and the first look is still missed,
by the code; the same command then resumes. A model tester aimed at that moment, and it did not show.

**Test.** `TestStageGoesOnOnceAFileIsMendedUnderTheSameChecksums`.
