# A single read outlived the seal or hash that had spared its second

**Showed.** Under `--read-twice always`, a bit flipped in a read, and the peer was stopped before its seal's table came or its hash was tried. Then the seal went stale,
or `--checksums` was left out. Up to four peers of four said done with that bit.

**Found by.** A tester of the core.

**Cause.** Such a read is saved before it is judged, and the next job inherited it as sure.

**Fix.** Where reads are made twice, a job with no sum or seal for a file takes from an unfinished donor only what that one's guard bears out (`replica/unchecked.go`):
pieces that are in the table as far as it came, or a whole file that matches its sum.

**Cost.** The rest is read again, though it was called saved. To drop a hash in mid-sync over plain HTTP so costs the unfinished files that it covered.

**Tried.** The first mend missed [waived-sum-keeps-flip](waived-sum-keeps-flip.md) and [inherited-flip-is-signed](inherited-flip-is-signed.md). Its cost is the known issue [unjudged-saved-is-rebought](unjudged-saved-is-rebought.md).

**Test.** `TestAReadThatNothingHasCheckedIsNotInheritedWhereReadsAreMadeTwice` fails without the fix.
