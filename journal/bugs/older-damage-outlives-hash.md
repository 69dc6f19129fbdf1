# Leaving out a hash that failed brought back damage from before it was given

**Showed.** On four real peers, and in a test: a job with no sum saves a damaged read, and is stopped. The next is given the right hash, and fails by it. The third has no hash, and takes the damaged piece from the first.

**Found by.** The tester who found [wrong-hash-slip-wipes-saved](wrong-hash-slip-wipes-saved.md), as the price of mending that.

**Cause.** A right hash over damaged pieces, and a wrong hash over sound ones, leave the same record. To take the pieces is a wrong copy in one case, and to drop them a loss in the other.

**Fix.** The third run does neither. It stops, keeps everything, and asks for the right hash or for `--hash-was-wrong`. The pieces are kept either way. As before, they are dropped unasked if the sum that failed was the vault's own.

**Cost.** One flag, and one refused run after a wrong hash that was left to fail in the midst of a sync with no sum. One that is stopped before any file has failed still costs nothing.

**Tried.** Each of the two guesses, one after the other.

**Left.** Only a peer that has the failure on record asks. Any other goes on, and makes the copy that it would have made had the hash never been given.
Damage in that is what is open of [unsummed-flip-spreads](unsummed-flip-spreads.md).

**Test.** `TestLeavingOutAHashThatFailedDoesNotBringBackOlderDamage` and `TestBothWaysOnFromAWrongHashKeepWhatWasSaved` fail without the fix.
