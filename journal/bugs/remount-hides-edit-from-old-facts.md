# An upgraded or once sealed copy kept old bytes after its source had been mounted again

**Showed.** The source's disk lost power while its machine stayed up. A `get` then exited with 0 and left out an edit.

**Found by.** A model tester, on remounts.

**Cause.** A fact that named no mount counted until the next boot. Earlier releases wrote such facts, and so did sealed jobs.

**Fix.** The first run that knows its mount notes it in the log of facts, and facts that name no mount count in no other. A sealed job records its mount, though its own verdicts ignore it.

**Test.** `TestFactsThatNameNoMountCountOnlyInTheFirstThatIsRecorded`, `TestASealJudgesBytesFromAnyMount` and `TestASealedSyncRecordsTheMountOfItsSource`.
