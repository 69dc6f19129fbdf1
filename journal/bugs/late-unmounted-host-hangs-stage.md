# A late host that lacked the source kept `stage` waiting for ever

**Found by** a model tester, on the operator's tools.

**How it showed.** The other hosts were done, and that one waited for an upload.

**Cause.** Since the mend of replaced-folder-fails-stage, "not found" passed for an upload in every round but the
first.

**Fix.** It does so only after the data has changed under some host in this run, and then for at most 15 minutes,
since it may have been deleted for good.

**Test.** `TestALateHostThatLacksTheSourceFails`.
