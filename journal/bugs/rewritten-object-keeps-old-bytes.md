# An object that was written again under its old ETag was called done with the old bytes

**Found by** a model tester, on what the journal and the manual already admit.

**How it showed.** `cp` replaced a file behind versitygw, which keeps the ETag in an extended attribute. The store showed
the new time, and `get` said done with last night's bytes.

**Cause.** A time of writing was heeded only where no sum backed the ETag. But the sum comes from the same stale record.

**Fix.** The time is [part of the version](../time-of-writing.md), unless the store is AWS's own or a manifest names the
bytes. That entry has the costs, and a first fix that left most peers with the old bytes after a small edit.
`mete seal --reuse` reads such an object again too.

**Tests,** in internal/fleettest: `TestAnObjectThatIsRewrittenUnderItsETagIsNotCalledDone`,
`TestANewNodeTakesNoOldBytesFromOneThatHasNotNoticed`, `TestTheSameBytesUploadedAgainCostTheFleetOneCopy` and
`TestASealReusesNoHashOfARewrittenObject`.
