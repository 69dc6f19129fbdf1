# Leaving out a hash that failed brings back damage from before it was given (open)

**Showed.** In a test: a job with no sum saves a damaged read, and is stopped. The next is given the right hash, and fails by it. The third has no hash, and takes the damaged piece from the first.

**Found by.** The tester who found [wrong-hash-slip-wipes-saved](bug-wrong-hash-slip-wipes-saved.md), as the price of mending that.

**Cause.** A right hash over damaged pieces, and a wrong hash over sound ones, leave the same record. Only to read the pieces again tells them apart, and saved chunks must never be bought again.

**Tried.** To doubt all older pieces of such a file was that other bug, which needs no fault, but only a slip. This one needs damage in a job with no sum, and an operator who takes away the hash that showed it.
The copy is then the one that the first job would have made.

**Left.** The older pieces are dropped if their job had a sum or a seal, or if the sum that failed is weak, or is on record as the vault's own. A hash of the vault's is not on record so
if the run had `--checksums` for any file, or was an earlier release's.

**Test.** `TestLeavingOutAHashThatFailedDoesNotBringBackOlderDamage` is expected to fail.
