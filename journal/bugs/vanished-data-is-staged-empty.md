# `stage` succeeded with empty copies when the files vanished in mid-run

**Found by** a model tester, on `mete stage`. dea0d410 has it too.

**How it showed.** The publisher ran `rm FOLDER/*`, and filled it again 12 s later. `stage` exited with 0, and every copy
was empty. If the publisher removed the seal first, a run under `--faults crash` exited with 0 with half of the upload.

**Cause.** Each round is a new `get`, whose guards protect only a copy that is in place.

**Fix.** A host remembers whether this run has found files, and a seal. It takes a job that lacks them for an upload, before it
touches the output. `--allow-empty` and `--skip-unfit-seal` lift that. A second model tester showed that a peer which
is launched again had forgotten (relaunched-hosts-stage-nothing), so the coordinator now passes on what more hosts have found than may lie.

**Cost.** A release in mid-run that really has neither fails after 15 minutes. The same command then copies it.

**Test.** `TestStageTakesNoHalfOfAnUploadForAReleaseOrForAMistake`, `TestAHostThatIsLaunchedAgainStillWaitsForVanishedFiles`.
