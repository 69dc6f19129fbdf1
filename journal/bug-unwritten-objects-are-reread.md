# Objects that nobody had written again were read again

**Found by** a model tester, on saved pieces. It came with the fix for
[rewritten objects](bug-rewritten-object-keeps-old-bytes.md), so release dea0d410 does not have it.

**How it showed.** On an S3 store other than AWS, a `get` with a wrong `--include` was stopped, and the right command
then bought all 600 chunks of the finished copy again. So did leaving out a `--checksums` that named all files but one.

**Cause.** `rereadRewritten` takes an object that has no mark in its note for one whose time has moved. It replaced the
note with the marks of the present selection alone. And an object that has a checksum gets no mark.

**Fix.** The note keeps the marks that it has for the objects of earlier jobs, if the listing lacks them or has another
version. It gains no mark that it did not have, and a mark holds only for its own time of writing.

**Rejected on paper.** The tester proposed to pass any object whose time is the one in the job's record. But a run
under `--checksums` compares nothing, so its record can pair a rewritten object's new time with the old bytes.

**Still open.** Leaving out a partial list of checksums costs one comparison of the files that it named. By the code, so
does a narrower run if the job's record has another time than the note, as when the uploader keeps an mtime in the
metadata. The tester's fuzzer also twice saw a false "written again with other bytes": a damaged read was saved under
`--checksums`, and compared by a run without them before any sum had judged it. That case has no test.

**Tests,** in internal/fleettest. `TestAStoppedNarrowerGetCostsNoReads` fails without the fix.
`TestARunThatPassesOverARewrittenObjectDoesNotHideIt` requires that a rewritten object is still refused.
`TestLeavingOutAPartialListOfChecksumsCostsNoReads` shows what is open.
