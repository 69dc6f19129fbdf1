# Objects that nobody had written again were read again

**Found by** a model tester, on saved pieces. It came with the fix for
[rewritten objects](rewritten-object-keeps-old-bytes.md), so release dea0d410 does not have it.

**How it showed.** On an S3 store other than AWS, a `get` with a wrong `--include` was stopped, and the right command
then bought all 600 chunks of the finished copy again. So did leaving out a `--checksums` that named all files but one.

**Cause.** `rereadRewritten` takes an object that has no mark in its note for one whose time has moved. It replaced the
note with the marks of the present selection alone. And an object that has a checksum gets no mark.

**Fix.** The note is gone. Each job's record has [the time of every object](../time-of-writing.md), whether or not a
checksum names it. Nothing is compared any more, so a damaged read cannot pass for a rewritten object either.

**Tests,** in internal/fleettest: `TestAStoppedNarrowerGetCostsNoReads` and `TestLeavingOutAPartialListOfChecksumsCostsNoReads`.
`TestARunThatPassesOverARewrittenObjectDoesNotHideIt` holds the other side.
