# A rollback ran the hook again under a job

**Showed.** The manual's hook unpacked a file again in a kept release, and the job that held that release saw the file cut short.

**Found by.** A model tester.

**Cause.** A named release always returned to its kept folder, whatever the hook had made there.

**Fix.** It gets a new folder if the hook would run over files in the old one. Under `--prepare` or `--local` the old folder has indexes that the rollback should bring back, so there the agent leaves it only if it is held. The new folder costs a copy where versions share no files.

**Test.** `TestARollbackRunsNoHookOverItsOwnFiles`.
