# `stage` runs out of tries during a long upload

**Found by** a model, as a limit of the fix of [paced-upload-fails-stage](paced-upload-fails-stage.md).

**How it shows.** After 35 interruptions, or two with no manifest at a URL, the next host to meet a change fails. A lying host can
cause the first 35. Nothing saved is lost, and the same command resumes.

**Cause.** Each try may pay for files that are then replaced, and `--max-reads` counts each version afresh. So only the limit on tries
bounds the bill for a vault that never settles. Until it ends, a long upload looks just like one.

**Fix.** Only fruitless tries count (`stage/tries.go`). Under a manifest at a URL, a version that an honest host has found for the first time restores all 35.
Where hosts may lie, a host that has not itself interrupted twice keeps its say, until more hosts than may lie have interrupted at one version.
A count for each host alone would have let a lasting 404 take 35 tries for each host. This way it takes 35, and two more for each host that may lie.

**Cost.** A vault that never stops changing under a manifest keeps `stage` going until `--timeout`, at one try in 30 seconds, and each try pays for what has changed.

**Limit.** With no manifest the two tries stay. Nothing there says when an upload is whole, so following one could only end in a copy of half of it.

**Tests.** `TestAnHonestHostOutlastsAnyNumberOfInterruptions` and `TestHostsThatKeepStoppingAtOneVersionFail`.
