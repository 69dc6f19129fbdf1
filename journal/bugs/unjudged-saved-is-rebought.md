# Taking a sum away in mid-sync costs what was read once on its strength

**Showed.** Under `--read-twice always`, with no damage, a peer saved 75 chunks and was stopped. Then its seal went stale, or `--checksums` was left out. It bought 15 to 24 of them again.

**Found by.** A tester of the core.

**Cause.** It is the price of [unchecked-read-outlives-seal](unchecked-read-outlives-seal.md), which was a wrong copy, and so worse. Those chunks were called saved, but nothing had verified them.

**Fix, in part.** Under a seal, where reads are made twice, a piece is now called saved only once its page of the table is saved too. So what was called saved there is kept.
That saves no read: a chunk that was read before its page came is still bought again. `TestUnderASealOneReadIsNotCalledSavedBeforeItsPage` fails without it.

After a sum, those pieces are now *private*: they stay in the earlier job's file, and are neither offered nor read. When the rest of the file has come, the node tries the old sum on the whole (`pipeline/quarantine.go`).
If it matches, the core gets the very bytes that were summed. If not, they are read, and nothing fails. Peers can wait for each other's private pieces, so one that has gained nothing for a minute gives them up.
With the right hash, 12 peers that had saved about 3,000 chunks of 3,600 each bought 2,392 of those again. They now buy none, and the bill falls from 7,200 to about 4,000. With 1, 4 and 64 peers it is none too.
`TestDroppingAHashInMidSyncKeepsWhatWasSaved` fails without it, and `TestAFlipThatWasSavedUnderADroppedHashReachesNoCopy` guards it.

**Cost.** Time, and an uneven bill, on such a night alone. A piece that its readers keep private is read by another peer, after some patiences. With a wrong hash, 12 peers took 14 to 29 s where they took 4, and 64 took 28 to 60 s
where they took 16. With 7 of 24 dead it was 125 s where it had been 8. The fleet paid up to 8% more, and the worst peer up to half as much again. With the right hash, a peer that had saved nothing paid 1,072 where it would have paid 608. The file is hashed once more.
It also widens [kept-etag-hides-change](kept-etag-hides-change.md). If the file has meanwhile changed only in saved chunks, and has kept an ETag that does not look like an mtime, peers say done with the old bytes. To buy those again had shown the change.

**Tried.** To hold the next job to the hash that was taken away, as a weak sum. The case above then bought nothing again. But a hash is mostly taken away because it is wrong. One peer of four was given a wrong one for
a moment, and told it to the rest: all four failed, and each bought 36 sound, saved chunks again, where they now finish and buy none. That is worse, so it was taken out.

To stop and ask for the hash, or for `--hash-was-wrong`, as after a hash that has failed. The case above then bought nothing again, but the peer was refused where it now finishes with an exact copy.
So it was where the hash had been the vault's own, and no operator had taken it away. That trades 30 reads for the night, so it was taken out too.

**A later fix.** Under checksums that the operator gave, a piece that was read once is now called saved only when its file has matched. It is kept on the disk as before.
If the hash was wrong, only a second read can verify it, so no program avoids that. But its first read now counts, so it costs one more read and not two. A weak sum that is waived in mid-sync may now bear its pieces out too.

We first withheld `saved` under the vault's own sums too. A sync of one file from `mete vault --digest` over plain HTTP would then report nothing saved until its end. That would empty the promise in plain use to excuse a rare case, so it was taken out.

**Left.** If the vault withdraws a hash in mid-sync, pieces that were called saved are still read again in these cases: one of them is damaged; the ETag is only an mtime, so the file may have changed;
the pieces have another size or kind of root now; the disk has no room for both jobs' files; or the wait is given up.
A model tester also saw such a piece read again, with the hash still there, when a lone run was followed by a job with liars, which signs no piece that is in doubt.

**Test.** `TestDroppingAWrongHashInMidSyncCostsOnlyTheSecondReads`. `TestWhatWasSavedOnOneReadOutlastsTheVaultsHashAndAChangeOfRule` is expected to fail.

**Mended in full** by [the log of facts](../facts.md). Quarantine no longer needs the two jobs to cut or hash the file alike, and a job that signs holds such pieces as provisional under a hash. With liars declared and no hash at all, the single read is still made again, as assumption A5 allows. The tests that were expected to fail now pass.
