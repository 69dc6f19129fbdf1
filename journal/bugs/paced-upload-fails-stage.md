# An upload that went file by file failed `stage` under `--checksums URL`

**Found by** a model tester, on `mete stage`.

**How it showed.** Six files were replaced three seconds apart, and every host failed.

**Cause.** Each file ended a round, and a run may begin again only twice.

**Fix.** With such checksums it may do so 35 times, and hosts pause for up to 30 s before each. To wait for a new
list, as for a seal, would stall where the list comes first, or covers only some files.

**Cost.** Each round may pay for files that are then replaced. At first
[a lying host could bring on those rounds too](liar-redraws-stage-seed.md).

**Test.** `TestStageOutlastsAnUploadThatGoesFileByFile`.
