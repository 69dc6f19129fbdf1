# A seal that came before its files failed every host of `stage`

**Found by** a model tester, on `mete stage`.

**How it showed.** In mid-run the seal at `--seal URL` was replaced, and then six files, six seconds apart. Every host failed.

**Cause.** Each file that arrived ended a round, and only checksums had the
[higher limit on rounds](paced-upload-fails-stage.md).

**Fix.** A seal at a URL has it too. Those rounds [give liars no new seed](liar-redraws-stage-seed.md).

**Cost.** Hosts pause for up to 30 s before each round after the second.

**Test.** `TestStageOutlastsAnUploadThatFollowsItsSeal`.
