# Six rare sequences of runs bought chunks again

**Showed.** In 13 of 2,000 new seeds, a peer asked the vault for chunks that its disk had. One of the next 200 showed a sixth cause. No copy was wrong.

**Found by.** `TestNoSequenceOfRunsBuysAChunkThatTheDiskCanProve`.

**Cause and fix.**

| Sequence | Cause | Fix |
|---|---|---|
| A copy is finished under a seal and then damaged. The next job has a hash and the direct rule. | A read under a seal counted only beside a proof. The new hash cast doubt on the seal's proof, and could not be tried on a damaged file. | The seal still shows which version the read was of. So the read is as good as one made without a seal: it is settled in doubt, and the hash judges the file. |
| `--reuse` has a file, and an unfinished job has other bytes under its name. | The import held a guess at every piece, so it did not look for the file. | A file that has a guess is looked for in lent folders, as it already was in older copies. |
| A spot check, a kill, a run, and a power cut. | The run found the chunk in the log that is never synced, and left it there. | The depot adds such chunks to the journal as it opens. |
| A neighbour takes a file by its hash, and the next job has no hash. | The finished facts then name no version, and were taken for those of a replaced one. That dropped the peer's own spot checks. | The peer's own reads of that version now stay, and nothing else does (seed 31101389). f750cca8 kept all the unfinished facts, and was undone: a peer then said done with old bytes in one run of ten of `TestBytesThatOnlyAStaleListLedToDoNotOutlastIt`. See also [read-of-the-end-vouches-for-stale-hash](read-of-the-end-vouches-for-stale-hash.md). |
| A stale hash is corrected under the crash rule. The next job has the direct rule and no hash. | The import tried one of the two hashes on the file, by the order of the facts. | It tries the latest. |
| An unfinished sealed job, and then the direct rule under a seal that was made without the vault. | The second took over the first one's file, and wrote guesses from an older version over chunks that other peers had given. | Where facts name several versions, such a job copies what it guesses from an unfinished one. That needs room for the file once more. |

The thirteenth seed was an error of the model. Two files swap names, a sealed job stops before it has saved either, and a job with only hashes follows.
The saved pieces are then on record under the other name and with no hash, and part of a file cannot be held to the hash of the whole.
The model already excused that when the job with hashes came first. Guessing by version in the sealed job was tried, and saved only the pieces that both seals cut alike.

The beginning of a piece that only the unsynced log has is still left there, so a power cut can take it if the kernel has not written it yet. No seed has shown that.

The model also counted a chunk as durable if a power cut had taken it just after it was served, and the next start lasted two seconds. It no longer does.

Seed 32401256 was an error of the model too. A peer reads two small files under a seal, and is killed before it has recorded the seal's verdict. The next job takes them by their hashes, and a third has no hashes and buys them again.
A read under a seal is not pinned to a version, and a list of hashes may be stale. So a stale cache and a stale list would leave the same records with the last version's bytes, and the third job must not believe them.
The model already excused a job with no seal from such a read. It now does so as well when only jobs with hashes have saved that chunk since.

**Batches.** A seed does not fix the whole course of a run, so a failure need not repeat.

| Seeds | Failed |
|---|---|
| 200 from 32200000 | 32200194, the sixth cause |
| 800 from 32200200 | None |
| 2,000 from 32300000 | 32301213, which was the sixth cause again. 32300345 and 32301351, with more kinds of change, each bought one chunk and then passed 28 times. The first fits that error of the model. The second is **not traced**. |
| 2,000 from 32400000 | 32401256, which is the last error of the model above. |
| 260 from 41000000, mostly before the fix for seed 31101389 | None |

**Test.** `TestRareSequencesThatOnceBoughtAChunkAgain`, `TestWhatEachKindOfEvidenceIsWorth` and `TestWhatWasJottedOutlastsAKillBeforeAnySync`.
A second reader found the first two changes of the model sound.
