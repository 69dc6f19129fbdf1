# A folder that was replaced in mid-run failed `stage`

**Found by** a model tester, on `mete stage`.

**How it showed.** Every host failed with 404.

**Cause.** A missing folder was not among the signs of an upload.

**Fix.** It is, once the run has found a whole release.

**Test.** `TestStageWaitsForAFolderThatIsReplacedInMidRun`.
