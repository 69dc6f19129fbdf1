# Under `--seal URL`, `stage` did not notice that the data was back

**Found by** a model tester, on `mete stage`.

**How it showed.** Files were away for five seconds in mid-run. The hosts then waited for a new seal, and failed.

**Cause.** The mend of [sealed-release-fails-stage](sealed-release-fails-stage.md) watched only the manifest.

**Fix.** The wait also ends when the file that could not be read is served at its sealed size, or when one with wrong
bytes gets a new version.

**Cost.** A file that fails `--checksums`, and is then mended under the same list, went unnoticed until
[a later fix](stage-ignores-mended-file.md).

**Test.** `TestStageGoesOnOnceTheSealedDataIsBack`.
