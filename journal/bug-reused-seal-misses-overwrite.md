# An uploader's mtime hid an overwrite

**Found by** a model tester, on the fix for [rewritten objects](time-of-writing.md).

**How it showed.** An object with `x-amz-meta-mtime` was overwritten behind a gateway. `mete seal --reuse` kept its old
hashes, and a peer that had just been upgraded from dea0d410 kept its old bytes (upgrade-adopts-stale-object).

**Cause.** Neither a seal nor such a record has a time of writing, so the mtime stood in.

**Fix.** An uploader's mtime stands in for nothing. A seal records the latest time of writing of such objects, and the next
reads any that is newer. **Still open:** one that is overwritten with a time before that passes
(`TestASealSeesAnOverwriteWithAnOlderTime`). A mend needs a time for each file in the seal, and was not tried.

**Cost.** Outside AWS, such objects are read once more after an upgrade: by a fleet with no manifest, and by the next seal.

**Tests.** `TestASealReusesNoHashOfARewrittenObject` in internal/fleettest, and
`TestOnlyAStoresOwnMtimeStandsInForATimeOfWriting` in internal/dataset.
