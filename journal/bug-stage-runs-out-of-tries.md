# `stage` runs out of tries during a long upload (open)

**Found by** a model, as a limit of the fix of [paced-upload-fails-stage](bug-paced-upload-fails-stage.md).

**How it shows.** After 35 interruptions, or two with no manifest at a URL, the next host to meet a change fails. A lying host can
cause the first 35. Nothing saved is lost, and the same command resumes.

**Cause.** Each try may pay for files that are then replaced, and `--max-reads` counts each version afresh. So only the limit on tries
bounds the bill for a vault that never settles. Until it ends, a long upload looks just like one.

**Left.** We weighed a count for each host, so that a liar could spend only its own. A lasting 404 would then take 35 tries for each host, or days
in a large fleet.

**Test.** `TestAnHonestHostOutlastsAnyNumberOfInterruptions` is expected to fail.
