# An uploader's mtime hid an overwrite

**Found by** a model tester, on the fix for [rewritten objects](../time-of-writing.md).

**How it showed.** An object with `x-amz-meta-mtime` was overwritten behind a gateway. `mete seal --reuse` kept its old
hashes, and a peer that had just been upgraded from dea0d410 kept its old bytes (upgrade-adopts-stale-object).

**Cause.** Neither a seal nor such a record has a time of writing, so the mtime stood in.

**Fix.** An uploader's mtime stands in for nothing. A seal records each file's time of writing in a section of its own, and the next
reads any file whose time has moved. Our first mend recorded only the latest time. A model tester passed it with an overwrite
that was dated earlier, as by `cp -p` (reused-seal-misses-older-overwrite).

**Cost.** Outside AWS, such objects are read once more after an upgrade: by the next seal, and by a fleet
[if no sum checks them](upgrade-rebuys-rclone-uploads.md).
A seal of such a store grows by four bytes for each file, outside its trailer.

**Tests.** `TestASealReusesNoHashOfARewrittenObject` and `TestASealSeesAnOverwriteWithAnOlderTime` in internal/fleettest, and
`TestOnlyAStoresOwnMtimeStandsInForATimeOfWriting` in internal/dataset.
