# A seal that went stale in mid-sync cost all that was saved under it

**Showed.** The publisher changed one file and had not sealed again yet. 292 of the 293 saved chunks of another file were
read again, under `get` and `agent`.

**Found by.** An outside test of 0790001.

**Cause.** No unfinished sealed job could give anything to a job with no seal, lest the seal had been wrong, and it was then
deleted.

**Fix.** A seal is doubted only once this peer has seen the vault contradict it. Then only its own reads of other files are
kept. See [the handover](../handover.md).

**Cost.** A new record in the journal, which says that this peer itself found the misfit.

**Test.** `TestASealThatGoesStaleCostsNothingSaved`; on 0790001 it read 300 of 300 again.
`TestWhatWasSavedUnderABlamedSealIsNotBlended` guards what the doubt was for, and passes on both.
