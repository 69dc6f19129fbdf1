# Half an upload failed `stage` in four more ways

**Found by** a model tester, on `mete stage`. dea0d410 has them too.

**How it showed.** A release in mid-run failed every host at once:

- emptied-folder-fails-stage: it began with `rm FOLDER/*`, under checksums or a selection;
- selection-hides-missing-marker: likewise, though the marker was missing too;
- added-file-fails-stage: it added a file, which had no hash until the list came;
- required-seal-fails-stage: under `--rule seal`, its seal came last.

**Cause.** Hosts knew an upload by a list of errors, which had grown by one with each bug. Half an upload can meet any refusal.

**Fix.** Once the data has changed in a run, whatever keeps a listing from becoming a job is waited out for up to 15 minutes, since
the same flags have been accepted before. A denial, a lock and an error of the host's own system are not.

**Cost.** A release that is unfit for good takes those minutes to fail. Its reason is shown at once.

**Test.** `TestStageTakesNoHalfOfAnUploadForAReleaseOrForAMistake`.
