# With `--reuse`, a stale list gave the last release's files, and later syncs kept them

**Showed.** A file changed in the vault while its list of checksums stayed old. `get` said done with the old bytes, and so did every later `get` with no list.

**Found by.** A model tester.

**Cause.** The import refuses its own bytes when a file keeps its hash under a new version, but lent files bypassed that guard. Bytes that only a hash had led to were then recorded under the new ETag.

**Fix.** `Judge.Stale` is asked for every source of bytes. A verdict that rests on the hash alone marks the job, at this peer and its neighbours. Such a job's facts, apart from its own reads, count only beside a hash or a seal.

**Cost.** After a rename or `--reuse` under a list, a sync that drops the list fetches again what the marked jobs did not read themselves.

**Test.** `TestBytesThatOnlyAStaleListLedToDoNotOutlastIt`.
