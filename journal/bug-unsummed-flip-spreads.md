# One bit that flipped on the way from the vault reached every copy

**Showed.** One bit was flipped in one answer, for a file with no sum. Four peers said done with it.

**Found by.** An outside test of 0790001.

**Cause.** Under the crash rule each piece is read once, and all later checks are against the root of that read.

**Fix.** Over plain HTTP from another machine, each chunk of such a file is read until two reads agree (`node/twice.go`,
`--read-twice`). Nothing cheaper exists: a flip in a chunk's only read looks to everyone like a vault that holds the flipped
chunk. TLS and loopback are trusted. The README's trial vault now gives a SHA-256, so that its peers still read a third each.

**Cost.** Twice the bill for such files: 1.41 shares for 0.70 among four peers, in the trial of the design. `mete plan` prints
both prices. Damage that every read sees alike is still found only by a sum.

**Left.** A flip in a read that is trusted, or in one that 0790001 made, still reaches the copy. By the argument above only a second read can show it, and that doubles the bill, or buys again what was saved.
So the operator chooses, with `--read-twice always`. `TestABitThatFlipsInATrustedReadOfAFileWithNoSumIsNoticed` is expected to fail.

**Test.** `TestAFlippedBitInAFileWithNoSumReachesNobody`; 0790001, made to ignore the flag, says done with a wrong copy.
`TestOnlyPlainHTTPFromAnotherMachineIsExposed` has the default.
