# A wrong command cost what had been paid for but not called saved

**Showed.** After a wrong command that was stopped, the right one bought its spot checks, the beginnings of its pieces and its pages of the seal's table again.
After a wrong URL that had a seal of its own, it bought the trailer again too. Nothing that was called saved was lost. Five of the audit's first ten weeks broke `paid-once` so.

**Found by.** The project's audit, once it drew wrong commands.

**Cause.** A job that came back was only the heir of its earlier self, and an heir takes pieces of data alone. And the state folder had room for one trailer.

**Fix.** The heir of the same job, unfinished, takes those too, as a restart would have found them. It does so once, along with the count of reads, and not if a file has
failed its sum or the job was refuted. Each trailer that is replaced stays until the next `done`, as `trailer-former-…`, and likewise a table or a marker.

**Cost.** Until `done`, a trailer on disk for each seal that was met; under the direct rule, its table too.

**Test.** `TestAJobThatComesBackHasAllThatItPaidFor`, `TestWrongURLsInARowDoNotCostTheTrailerAgain` and `TestAWeekOfAnOperatorsMishapsBreaksNoPromise`. All failed before.

**Tried.** At first only the last seal but one was kept, so two wrong URLs in a row still cost the trailer. To rename the job back would have been whole, but needs a second path through the crash-safe renames.
To hand the beginnings of pieces to any job with the same file, in 20 lines, passed the test below. But it brought back bytes that the job had let go as damaged, and handed unjudged bytes to a job with a first hash,
which [would sign them](first-hash-blames-fleet.md), and did nothing where the piece size changes. Each needs a case of its own, and it was left out. The gain is small: the new job has other samples and, unless it keeps the night's seed, other orders,
so a peer is a begun piece's reader again only as often as any other peer is.


**Later.** Another job, as for a new version, still did not get the beginnings of pieces or the spot checks. They now pass from job to job as single chunks, in the journal,
so the piece size does not matter. A job takes none for a piece that it has let go of, nor for a file that has failed a sum or has a new hash. One that was read once
is read again before it can convict anyone, where reads are made twice. Each change of job adds up to a window of chunks to the journal.
`TestANewVersionHasWhatWasPaidForOfAnUnchangedFile` failed before.
