# Taking a sum away in mid-sync costs what was read once on its strength (open)

**Showed.** Under `--read-twice always`, with no damage, a peer saved 75 chunks and was stopped. Then its seal went stale, or `--checksums` was left out. It bought 15 to 24 of them again.

**Found by.** A tester of the core.

**Cause.** It is the price of [unchecked-read-outlives-seal](bug-unchecked-read-outlives-seal.md), which was a wrong copy, and so worse. Those chunks were called saved, but nothing had verified them.

**Fix, in part.** Under a seal, where reads are made twice, a piece is now called saved only once its page of the table is saved too. So what was called saved there is kept.
That saves no read: a chunk that was read before its page came is still bought again. `TestUnderASealOneReadIsNotCalledSavedBeforeItsPage` fails without it.

**Tried.** To hold the next job to the hash that was taken away, as a weak sum. The case above then bought nothing again. But a hash is mostly taken away because it is wrong. One peer of four was given a wrong one for
a moment, and told it to the rest: all four failed, and each bought 36 sound, saved chunks again, where they now finish and buy none. That is worse, so it was taken out.

To stop and ask for the hash, or for `--hash-was-wrong`, as after a hash that has failed. The case above then bought nothing again, but the peer was refused where it now finishes with an exact copy.
So it was where the hash had been the vault's own, and no operator had taken it away. That trades 30 reads for the night, so it was taken out too.

**Left.** A file's sum comes too late to wait for. If the hash was wrong, only a second read can verify such a chunk, so no program avoids that. If it was right, a peer could keep those chunks to itself
until the file is whole, and then try it. That needs a new kind of piece in the core, and was not built.

**Test.** `TestDroppingAHashInMidSyncKeepsWhatWasSaved` is expected to fail.
