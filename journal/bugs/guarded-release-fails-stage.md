# A release under `--marker` failed every host

**Found by** a model tester, on `mete stage`.

**How it showed.** `stage` gave 1 in mid-upload, with "the tree lacks its marker".

**Cause.** The next round began at once, and its refusal was final.

**Fix.** Once a run has found a whole release, its peers wait out a missing marker, a stale seal or an
unsteady listing. An upload with neither marker nor seal can still use up the three versions that a run
allows.

**Test.** `TestStageWaitsOutAnUploadThatComesInMidRun`.
