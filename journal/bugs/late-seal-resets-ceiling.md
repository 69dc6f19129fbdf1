# A late seal or a new seed started the count of reads again

**Showed.** An agent with `--max-reads 100` read 196 chunks when the seal came late. So did a `get` that was restarted after
it.

**Found by.** An outside test of 0790001. A review added the requeued run, which draws a new seed.

**Cause.** The count was the job's, and only a running `get` carried it on.

**Fix.** The handover passes it on, on the disk, from any unfinished job on the same data whose work the new one takes up,
and from a finished one to its late seal.

**Cost.** `--max-reads` now holds for a version of the data, and not for one job. A wrong command that is stopped counts
towards it.

**Test.** `TestTheCeilingOnReadsHoldsAcrossASealAndASeed`, which read 197 on 0790001, and
`TestTheCountOfReadsPassesOnlyToAJobThatCarriesOnTheWork`.

**Tried.** The first fix carried too much: see [max-reads-adds-up-over-nights](max-reads-adds-up-over-nights.md).

**Since.** A peer that is at its ceiling now can't pay for the late seal's trailer (seal-table-passes-max-reads), so the first case above
never reaches the sealed job. `TestTheJobOfALateSealGoesOnWithTheCount` raises the ceiling a little, and does. It fails if the handover passes on no count.
